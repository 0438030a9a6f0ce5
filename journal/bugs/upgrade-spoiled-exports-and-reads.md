# During an upgrade, reads were refused and an export could never verify

Found by: a tester (operator).

**How it showed.** With one replica upgraded, a third of `verdicts`, `owners` and `explain` exited 3 for the run's model. On the way from 76e6ec1, an old client wrote exports that fail `--verify`.

**Cause.** A newer replica's refusal was final, so the client asked no other. A client drops the members of an entry that it does not know.

**Fix.** While a replica of another release is up, a run of another model gets status 503. An export is verified before it is written. Entries of format 4 have no member that d138f83 lacks, so its client's exports verify.

**Test.** `TestNobodyWaitsForTheReportsOfAnotherModel`, `TestNoRecordIsMadeThatWouldNotVerify`, `TestEachLagOfOneLogGetsAnEntry`.

**Cost.** None. A released client cannot be mended, so that of 76e6ec1 still writes such exports, and no older client can check a newer backup.
