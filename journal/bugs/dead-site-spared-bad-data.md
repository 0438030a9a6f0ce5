# A site that was out spared resolvers bad data

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** With one site frozen and out, and bad data at the other, the run was a `go`.

**Cause.** A resolver could go on to any site without bad data.

**Fix.** Only sites in service count.

**Test.** `TestASiteThatIsOutSparesNobodyBadData`.

**Cost.** None.
