# The progress of a wait fell to 0% on a busy machine

Found by: the developer, while rehearsing `recurring` on `up` with 4 GiB.

**How it showed.** The last line before the report, after 160 s, said 0%.

**Cause.** A replica gives a fraction of 0 when no coordinator has answered in 250 ms, and the command showed that.

**Fix.** A wait goes on showing the last fraction that it had for the same state of the run.

**Test.** `TestALateAnswerDoesNotSetTheProgressBack`.

**Cost.** None.
