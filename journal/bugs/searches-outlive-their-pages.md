# The console's searches went on, merged, or hid what was missing

Found by: tests of the console.

**How it showed.** A stopped sweep went on computing, and read "a go on 15 of 15" with 30 seeds. Two sweeps shared a page. A study outlived its run, or left its runs behind.

**Cause.** A sweep was named after its plan alone. Stop ended only the search. The embedded nodes ended before the searches could tidy up.

**Fix.** The name covers the variants, and counts them and the seeds. Stop cancels the runs. A study watches its run. The nodes outlast the console.

**Test.** `TestAStoppedSweepEndsItsRunsAndSaysWhatIsMissing`, `TestAStudyEndsWithItsRun`.

**Cost.** None.
