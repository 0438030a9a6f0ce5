# A box that rebooted late was found to keep its state

Found by: a tester of `lab device`, with a stand-in.

**How it showed.** `--restart` returned 15 seconds before the box went down, and the result was `keeps_state: yes`.

**Cause.** Any fetch of the key set counted as proof of the restart, even one that the trial's own probe had set off.

**Fix.** After such a fetch the trial watches for the whole of `--wait`. A box that keeps fetching and never fails stays `open`.

**Test.** `TestAFetchThatAProbeSetOffShowsNoRestart`.

**Cost.** Such a trial takes one `--wait` longer for each restart.
