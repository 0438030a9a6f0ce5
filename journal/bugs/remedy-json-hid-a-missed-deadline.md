# `remedy --json` did not say that a deadline had passed

Found by: a black-box test of the advice.

**How it showed.** A real rollover's option was a plain `go` in JSON, where the text warned that its day was over.

**Cause.** The warning was made only while the text was drawn.

**Fix.** The option carries it as `overdue`, and both forms print that.

**Test.** `TestScripts/remedy`.

**Cost.** None.
