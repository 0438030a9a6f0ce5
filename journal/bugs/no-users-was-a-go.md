# A population without users was a go

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** All resolvers failed, and every phase was a `go`.

**Cause.** Every margin was zero, which keeps a limit.

**Fix.** Such a phase is `undecided`.

**Test.** `TestAPopulationWithoutUsersIsUndecided`.

**Cost.** None.
