# A node wrote into its folder after it had stopped

**Found by** `TestAWorkerSaysNothingToARevokedCoordinator`, which once could not remove a worker's folder on a busy machine.

**Cause,** from reading the code. A question to the replicas may outlast its node. Its answer says that the journal has begun, which writes the file `founded`.

**Fix.** A node that stops waits for that write, and allows no later one.

**Test.** `TestAMemoryThatHasLeftKeepsNothing`. The race itself did not show again.

**Cost.** None.
