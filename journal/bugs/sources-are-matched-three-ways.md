# Logs, captures and updates match a source in three ways

Found by: a review of the code.

**How it showed.** A signal from within a /64 row joined as a resolver of its own, and took that address's later signals away from the row's users. `observe` counted the clients of two lacking caches twice.

**Cause.** Each had its own lookup.

**Fix.** `population.Sources` matches for all three, and `records.Headcount` counts the users.

**Test.** `TestAnUpdateMatchesASignalAsALogDoes` and `TestTheClientsOfTwoLackingCachesCountOnce`.

**Cost.** An update with signals of new sources lists the population's ids once more.
