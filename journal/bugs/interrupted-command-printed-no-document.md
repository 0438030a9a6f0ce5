# An interrupted command printed no document for `--json`

**Found by:** a tester (the core), in the check of the promises. d138f83 has it too.

**How it showed.** After Ctrl-C the exit code was 130, and standard output was empty, so a script could not parse it.

**Cause.** An interrupt did not take the path of other errors.

**Fix.** It is an error of the kind `interrupted`. As with any error, no document follows a result that has begun.

**Test.** `TestAnInterruptedCommandPrintsOneDocument`.

**Cost.** None.
