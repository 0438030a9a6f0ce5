# A backup or export that was sent to standard output was corrupt

Found by: the review of d138f83.

**How it showed.** `backup /dev/stdout` exited 0, with "Intact" after the backup in a pipe, or over its start in a file.

**Cause.** The command printed its result to the same stream.

**Fix.** Once any output of any command turns out to be standard output, the result goes to standard error, or nowhere if
that is the same file.

**Test.** `cli/testdata/streams.txtar`.

**Cost.** None.
