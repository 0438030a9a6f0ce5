# The plain judge did not look behind excepted causes

**Found by:** the comparison with the plain scheduler, in cases 7500033, 7500193 and 7500288 of 70 resolvers.

**How it showed.** The records were equal, but the engine counted more users against the limits.

**Cause.** The test was wrong. It judged only the plain scheduler's own failures. In all three, an excepted failure hid a cache that was opaque or failing, which must count.

**Fix.** The test adds what is hidden to those failures, and still demands the same margin. It takes that from the engine, so only the tests of excepted causes check it.

**Test.** `TestARehearsalEqualsThePlainSchedulers` with those cases.

**Cost.** None.
