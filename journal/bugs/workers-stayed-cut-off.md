# Workers stayed with a coordinator that had lost the journal

Found by: the review of d138f83.

**How it showed.** A run stayed at 0% although a sound coordinator could reach the journal and the worker.

**Cause.** A worker left only a coordinator that was silent.

**Fix.** A heartbeat says when its coordinator is stranded. The worker then tries the others every five seconds, and
moves if one takes a link while its own is still stranded. An election in the journal therefore moves nobody.

**Test.** `TestWorkersLeaveACoordinatorThatHasLostTheJournal`.

**Cost.** One more field in a heartbeat.
