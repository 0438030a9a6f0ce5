# An interrupted recovery went on beside a working cluster

**Found by:** a test of real processes, with one of three replicas frozen.

**How it showed.** After Ctrl-C, or with `--timeout 3s`, `cluster recover` exited 0 and had prepared a second history.

**Cause.** Once a command's context has ended, every node passes for down, which is what a recovery, a restore and a rotation take for leave. The hole was old, but [the longer wait for a far node](far-nodes-passed-for-dead.md) made it three seconds wide.

**Fix.** They fail if the context has ended by the time that they have asked.

**Test.** `TestAQuestionThatWasCutShortPermitsNothing`, seen to fail before.

**Cost.** None.
