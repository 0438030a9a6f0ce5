# The report of a run that was deleted before its write was answered named seed 0

Found by: the developer, in a failure of the fault test `TestContests` on a crowded machine.

**How it showed.** `rehearse --seed 7000` lost its first answer, and the run was deleted before the repeat. It rightly
exited 3 with what is left of the report, but that had `"seed": 0`, as if it were another run's.

**Cause.** The answer to such a repeat has only the run's name, and the report was made from it.

**Fix.** From log format 4, the note of a deletion keeps each run's seed and size, and the answer has them.

**What failed.** At first the command added what it knew. But a `step`, `amend` or `branch` need not read its run, and still printed 0.

**Test.** `TestARunThatIsDeletedBeforeItsWriteIsAnsweredKeepsItsSeed`.

**Cost.** About 50 bytes for each deleted run, for ever. `runs --deleted --json` shows them as `remains`. Of a run that an earlier release deleted, nothing is left to give.
