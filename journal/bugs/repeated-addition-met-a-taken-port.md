# A repeated addition was refused for a port that it had chosen itself

**Found by** CI: `TestChangesCanBeKilledAnywhere` failed once, beside other tests that take ports.

**How it showed.** `cluster add` without an address was killed. Its repeat said that the address was in use, and advised leaving it out.

**Cause.** The command notes the port that it chooses, so that a repeat is the same addition. Nothing holds that port in between.

**Fix.** The repeat first brings the folder up to date. If no node has joined at the noted address and it is taken, it chooses another.

**Test.** `TestARepeatedAdditionTakesAnotherPortIfItsOwnIsTaken`.
