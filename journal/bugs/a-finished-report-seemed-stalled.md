# A finished report seemed to have stalled

**Found by** a run of CI on a crowded machine: a dry run in `TestADryRunSaysWhatTheAmendmentThenDoes` ended with "the report is not advancing". The log does not say which of two causes it met.

**Causes.** A wait reads the run, and then asks whether anybody is computing. If its own process had been held up for longer than its patience, one such look decided, and nobody is computing a report that was finished in between. Besides, the tests' stand-in for a coordinator seemed idle until its goroutine got a processor.

**Fix.** A wait reads the run once more before it gives up. The stand-in has a run in hand as soon as that is pending, if the test has undertaken to compute it.

**Test.** `TestALongRoundIsNoStall` had expected the stall for a finished report. It now tells that from an idle leader.

**Cost.** One read, at the end of a wait that fails.
