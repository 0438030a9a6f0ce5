# A far worker never settled with one coordinator

**Found by:** a test of real processes, with idle workers behind proxies and two coordinators.

**How it showed.** At a round trip of 250 ms, or of a second, a worker left and joined again every 7 to 20 s, without any fault. A run could begin without it.

**Cause.** An idle worker goes back to its first choice once that answers. But it then dialled with the shortest deadline, which doubles from one address to the next, and so ended at the second again. From 0.8 s it also took the wait for the coordinator's first word for silence.

**Fix.** A worker that moves gives the dial as long as it gave the question. A link's first word has one second more.

**Test.** `TestAFarWorkerSettlesWithOneCoordinator` and `TestAFarCoordinatorsFirstWordIsWaitedFor`, both seen to fail before.

**Cost.** A coordinator that freezes just after it has answered holds a worker up for one to five seconds longer.
