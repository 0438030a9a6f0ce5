# What if offered a plan that `amend` refuses

Found by: a black-box test of the advice.

**How it showed.** Before a real rollover's first step, the page let the zone and the first capacities change, and the guide said to give its plan to `amend`.

**Cause.** The page locked those fields only once a step was saved, but the record fixes them from the start.

**Fix.** The page asks the rule that `amend` asks, and shows its refusal. Locking the fields was the first idea, but it would have taken away a trial that works.

**Test.** `TestWhatIfSaysWhichPlansAmendWillRefuse`.

**Cost.** None.
