# Each objection had a margin of its own

Found by: a tester of decisions, with scripts on the real program.

**How it showed.** `revoke` needed no reason after two changes of users in one amendment, after added users or a client's lost users and then a lagging log, on another date than planned, after a later deadline for a stolen key, after a lower count that hid a resolver's luck, or for a failure in the time that an earlier end had cut off. The other order needed one.

**Cause.** Five separate tests, each of which took the others' changes as given.

**Fix.** [One margin](../one-margin.md), under log format 8.

**Test.** `TestEasierTermsBeforeBadNewsNeedAReasonIfTheyDoAfterIt`, `TestEveryObjectionHasTheOneMargin`, `TestLacksAndJumpsAreWeighedOnTheStepsRealDate`, `TestLuckIsWeighedOnTheOneMargin`, `TestNoReportCoversTheTimeThatAnEarlierEndCutOff`, `TestAStolenKeyIsHeldToEveryEnd` and `TestAReasonAnswersForAddedUsersOnlyIfTheGoNeededThem`.

**Cost.** Added users that a `go` needs no longer get an entry of the kind `turn`. The report lists the amendment all the same.
