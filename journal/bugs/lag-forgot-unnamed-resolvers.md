# A lag forgot the large resolvers that it did not name

Found by: a test of the real program.

**How it showed.** Of 34 large resolvers without K2, two were never heard again, and the lag was lifted (lag-forgets-33rd-resolver).

**Cause.** A finding names 32, and only those that signalled on its own day.

**Fix.** A day is inconclusive for as long as any large resolver has lacked the key since a lag.

**Test.** `TestTheGateFindsEachLag`.
