# `recover` began a second history beside a working cluster

Found by: a test of the operator's tools on real processes.

**How it showed.** It exited 0 while two replicas of an older release were saving steps.

**Cause.** Any condition counted as being out of work, even that of running another release.

**Fix.** Only catching up, lacking a leader and a lost majority do. It is also refused if the running replicas that hold a journal are a majority together with one survivor.

**Test.** `TestNoRecoveryBeginsBesideReplicasOfAnotherRelease`.

**Cost.** None.
