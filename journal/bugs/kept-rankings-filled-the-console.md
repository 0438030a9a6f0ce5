# Kept rankings filled the console's memory

Found by: a review of the design.

**How it showed.** From the third large ranking on, each page got 409.

**Cause.** Rankings and comparisons were kept outside the budget.

**Fix.** They draw from the shared pool, like every other cache.

**Test.** Shown only on the real console, with 200,000 owners.

**Cost.** Each is encoded once to weigh it.
