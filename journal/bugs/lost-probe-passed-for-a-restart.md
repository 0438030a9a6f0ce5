# A lost probe passed for a device's restart

Found by: a tester with a stand-in device.

**How it showed.** `lab device` said `keeps_state: yes` of a box that rebooted later and lost its state.

**Cause.** One unanswered probe made the restart certain.

**Fix.** After silence it still waits for a late restart.

**Test.** `TestAFetchThatAProbeSetOffShowsNoRestart`.

**Cost.** The test can take one more `--wait`.
