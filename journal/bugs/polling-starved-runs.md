# Polling runs in turn kept them from finishing

Found by: the review of d138f83.

**How it showed.** Two runs whose progress was asked for in turn never finished, while the questions went on.

**Cause.** A question raises a run's priority for two seconds, and each change of priority abandoned the computation,
with the solve that was under way.

**Fix.** A change of priority ends only a round, whose work the workers keep. A solve or a play goes on to its end, and
its checkpoint is kept. A run that is polled is let in again at once, before the workers drop what they have begun.
Letting in every displaced run was tried first, and kept dozens of abandoned runs computing.

**Test.** `TestRunsThatArePolledInTurnKeepTheirSolves`, `TestARunThatIsPolledKeepsItsPlace`.

**Cost.** The solve of a run that nobody waits for any more shares the leader's cores until it ends.
