# A trial's trial forgot the record

**Found by** branching a branch of a real rollover, and then amending the rollover.

**How it showed.** The first branch said that the rollover had changed, and that it left out two seeds and a lag. The second was a plain `go`. So were a sweep, a back-out and a search of either.

**Cause.** A study was compared only with its own origin.

**Fix.** `service.Scope` follows the origins back until one is gone. Reports, sweeps, `backout` and the searches' commands all print its sentences.

**Options.** Copying the sentences into a trial would miss what happens later.

**Tests.** `whom_to_chase.txtar` and `TestStudiesSayWhatHasBecomeOfTheirRun`.

**Cost.** A report reads one run for each origin.
