# An output could be written into the folder of a worker or coordinator

Found by: the review of d138f83.

**How it showed.** `verdicts --output` wrote into folders that may be thrown away.

**Cause.** Only the folders of a cluster and of a replica were recognised.

**Fix.** Those nodes mark their folder with an empty `.rollcall-node` when they start.

**Test.** `outputs.txtar`.

**Cost.** None.
