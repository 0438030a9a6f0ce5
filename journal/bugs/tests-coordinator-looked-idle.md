# The tests' coordinator looked idle while it computed

**Found by** `TestADryRunSaysWhatTheAmendmentThenDoes` on a starved machine.

**How it showed.** The dry run gave up with "the report is not advancing".

**Cause.** The stand-in for a cluster said that it was computing only inside `Follow`. This test calls `Compute`, so its wait ended after a fixed time.

**Fix.** It says so for every run in hand, as a real coordinator does. No limit of the test has changed.

**Test.** The test that found it. None was added.

**Cost.** None to the product, since only test code changed.
