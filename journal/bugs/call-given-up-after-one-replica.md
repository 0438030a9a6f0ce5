# A call was given up before a second replica had been tried

Found by: a tester (core).

**How it showed.** With one replica cut off from the coordinators, a third of all `verdicts` commands waited for 30 seconds and exited 4.

**Cause.** That replica used up the client's whole patience, and replicas that had never been asked counted as hopeless.

**Fix.** A call ends only once every node has failed it. A replica that hears from no coordinator at all gives up after five seconds.

**Test.** `TestACallIsNotGivenUpBeforeEveryNodeHasHadIt`.

**Cost.** While no coordinator is up, a read over HTTP that needs one gets 503 after five seconds, not 30.
