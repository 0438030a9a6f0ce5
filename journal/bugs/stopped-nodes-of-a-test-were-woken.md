# The nodes that a test of `up` had stopped could be woken from outside

Found by: the developer, when `TestStatusWithoutQuorum` failed once in CI. It is a fault of the test.

**How it showed.** `status` exited 0, although the test had stopped every node that answers.

**Cause.** The nodes were in the process group of `go test`. When a group loses the shell that started it, the system
sends `SIGHUP` and `SIGCONT` to the group if any member is stopped. Under `nohup`, only the second has an effect. Ending
that shell at the right moment gave the same failure three times of three. That this is what happened in CI is inferred:
that run left no record of its signals.

**Guessed wrong.** That a node had not yet stopped. The test waits until each thread has.

**Fix.** Each command of these tests has a session of its own. A wrong exit code now also prints the output, which
would name the node that answered.

**Test.** The same experiment passes. It is not in the suite.

**Cost.** None.
