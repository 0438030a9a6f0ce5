# A phase that was not compared was called unchanged

Found by: a test of the console and `diff` as their user.

**How it showed.** Compare said "Nobody is saved or broken" of a run whose two added steps break everybody. `diff` said "Nobody changed verdict" of a phase that neither run had played.

**Cause.** The console kept its own list of doubtful phases, which missed those that only one run has. The command had none.

**Fix.** The comparison itself names the phases that it skipped and those that were not played to the end. Both show that list.

**Test.** `TestADiffNamesWhatItCouldNotCompare`.

**Cost.** A comparison reads each phase's two reports. Its JSON gains `unplayed`, and `skipped` also names phases that the second run has yet to reach.
