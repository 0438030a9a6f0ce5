# The report of a run that was deleted before its write was answered named seed 0

Found by: the developer, in a failure of the fault test `TestContests` on a crowded machine.

**How it showed.** `rehearse --seed 7000` lost its first answer, and the run was deleted before the repeat. It rightly
exited 3 with what is left of the report, but that had `"seed": 0`, as if it were another run's.

**Cause.** The answer to such a repeat has only the run's name, and the report was made from it.

**Fix.** The command adds what it knew: the seed that it asked for, or the run as it had read it.

**Test.** `TestARunThatIsDeletedBeforeItsWriteIsAnsweredKeepsItsSeed`.

**Cost.** None. After `rehearse`, that report still counts no resolvers, since only the journal had counted them.
A `step`, `amend` or `branch` that never read its run knows no seed either, and still prints 0. Reading it first would
cost every such write a round trip.
