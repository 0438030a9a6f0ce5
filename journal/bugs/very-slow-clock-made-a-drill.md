# A very slow clock made a drill of a real step

**Found by:** a tester who recorded requests to replicas with shifted clocks.

**How it showed.** A replica whose clock was a year slow saved `revoke` without the reason that the other two demanded for evidence from the future.

**Cause.** [The earlier fix](one-wrong-clock-opened-the-gate.md) held both this step and the one before against that replica's clock. The check of promised installs did the same.

**Fix.** Both use `History.Present`: the clock, unless the run's last entry was saved later. A fast clock can then only cost a drill a reason.

**Test.** `TestAVerySlowClockMakesNoDrillOfARealStep`, seen to fail before. The check of installs has no test of its own.

**Cost.** An amendment with a later install reads the run's history once more.
