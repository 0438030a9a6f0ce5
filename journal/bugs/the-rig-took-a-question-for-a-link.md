# The fault rig took a worker's question for its link

**Found by** CI: the rig panicked in one run of three, on a negative length.

**Cause,** read from the code. To repeat results, the rig reads all that a worker sends a coordinator as gob messages. Since 35da99e7 a worker also asks its coordinator who is revoked, on a connection of its own.

**Fix.** Only a connection that asks for an upgrade is read so. The product was not at fault.

**Test.** None of its own.
