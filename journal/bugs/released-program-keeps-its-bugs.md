# The released program keeps two bugs beside this one

Found by: testers of rolling upgrades and of old images.

**How it showed.** Removed founders whose images hold the program of d9cac0c3 begin a second history. During an upgrade, a client of that release passes a dry run of `revoke`, and the step is then withdrawn.

**Cause.** In both, only released code decides. Its founders do not heed later replicas. Its dry run never reaches the log, where the upgraded replica could veto it. This is from reading, and neither was traced on the processes.

**Fix.** None was found on this release's side. Both are open.

**Test.** The two cases in `test/known/testdata/upgrade`.

**Cost.** None.
