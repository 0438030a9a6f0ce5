# `status` said that no node answers when the command that it had joined ended

Found by: a tester (operating a cluster).

**How it showed.** Beside a loop of `report` on the same folder, about 5% of calls exited 4.

**Cause.** It asked once, and the other command was just starting or stopping the nodes.

**Fix.** While a node seems down, it tries for a second to take the nodes over, and asks again.

**Test.** `TestStatusTakesOverFromACommandThatIsEnding`.

**Cost.** `status --data` takes a second longer if a node of `up` really is down.
