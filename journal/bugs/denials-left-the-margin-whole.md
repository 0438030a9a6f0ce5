# Users in doubt for denials left the margin whole

Found by: a tester who compared two causes of doubt on the real program (denials-leave-the-margin-whole).

**How it showed.** With 80,000 users unknown, the margin was the whole 100,000. So a resolver with 90,000 was not replayed, and nine seeds of ten were a `go`.

**Cause.** The crowd was only compared with the margin, and never taken off it.

**Fix.** It comes off the margin of a `go`, in the records and in each further lottery, and the replays count it as in doubt throughout.

**Test.** `TestUsersInDoubtForDenialsComeOffTheMargin`.

**Cost.** A user who both fails and lacks room for denials counts twice.
