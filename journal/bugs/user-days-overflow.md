# `owners` gave a negative number of user-days

Found by: the review of d138f83.

**How it showed.** 1e16 users who fail for five years gave -9,223,372,036,854,775,808.

**Cause.** The sum was turned into a 64-bit integer.

**Fix.** It stays a whole floating-point number, which JSON writes as before.

**Tests.** `TestUserDaysOutgrowAnInteger`.

**Cost.** None.
