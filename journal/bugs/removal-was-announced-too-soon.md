# A removal was announced too soon

Found by: tests on real processes.

**How it showed.** The command said that the leader "is removed", the power failed, and the others then waited for that leader.

**Cause.** Only the leader knew of the commit.

**Fix.** Until a later entry is saved, the command says that the removal has not ended, and that the disk must be kept. The others cannot do without it: had the removal been lost instead, it might hold saved steps.

**Test.** The case `core/cold-start-waits-for-removed-leader`. No Go test checks the wording.
