# The released program keeps two bugs beside this one

Found by: testers of rolling upgrades and of old images.

**How it showed.** Removed founders whose images hold the program of d9cac0c3 begin a second history. During an upgrade, a client of that release passes a dry run of `revoke`, and the step is then withdrawn.

**Cause.** In both, only released code decides. Its founders do not heed later replicas. Its dry run never reaches the log, where the upgraded replica could veto it. The dry run was not traced on the processes.

**Fix.** Both are open. None was found for the dry run.

For the founders none is possible. Their program, folders and disks all date from before this release, which can therefore reach them only by a call. They wait for none, and know no later replica's address. In the case's logs, they had committed their first entries 0.18 s after their start, and a survivor's first call came at 0.41 s. Quicker calls would only narrow that race. Nor does a hello stop them afterwards: `mayLead` of d9cac0c3 goes only by the roster in the folder. A survivor could act as their leader, but that release has no labels, so it would mix the two logs.

**Since then.** Only the last release's program may run beside this one, and 2c2f673d heeds the calls, so the founders' case is retired. 2c2f673d still passes the dry run. From this release on, a replica refuses the dry run of a real rollover's irreversible step while another runs another release, so the next upgrade is spared.

**Tests.** The case in `test/known/testdata/upgrade`, and `TestNoIrreversibleDryRunPassesDuringAnUpgrade`.

**Cost.** None.
