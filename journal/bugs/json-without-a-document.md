# `verdicts` and `diff` printed no JSON document when they failed

Found by: the review of d138f83.

**How it showed.** With `--json`, one printed nothing and the other `{"changes": `. `verdicts --output` printed nothing
when it succeeded.

**Cause.** The result counted as begun before anything had been read.

**Fix.** It begins with its first byte, and `diff` holds its opening back until then. An export into a file prints the
run and the file. A failure after the first row still leaves the text cut short, so that it cannot pass for the whole.

**Test.** `TestAFailureBeforeTheFirstRowPrintsOneDocument`, `outputs.txtar`.

**Cost.** None.
