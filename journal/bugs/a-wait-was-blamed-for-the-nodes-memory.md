# A wait for a report was refused for the replica's own memory

**Found by** a tester of 4786e16a, on real processes. That commit had brought it in, and was never released.

**How it showed.** A client asked for a run's progress at a replica with a budget of 48 or 64 MiB. Through another replica, inventories of 16 to 38 MB were rehearsed and deleted. Of 56 requests that were stopped, 11 got 409, which tells a client not to ask again. A waiting `rehearse` was not hit in two tries of two minutes. That took a quick disk: the replica's was a tmpfs, and on a busy virtual disk all got 503.

**Cause.** A request that never fits gets 503 for ever, since a [confinement](../confinement.md) cannot tell whose memory it finds. So a `GET` was blamed if no other request had been beside it, and half of the budget was free once it had ended. But the replica's own work, such as the copy that shrinks its file, may end at that same moment.

**Fix.** The rule is undone, and a confinement again blames no request. No route is known that never fits, since the large ones have a line or ask for room first. To spare only the waits would have left other slow reads, such as a backup, to the same mistake.

**Test.** `TestAWaitIsNotBlamedForWhatTheNodeHeldMeanwhile`.

**Cost.** `TestARequestThatNeverFitsIsRefused` is expected to fail again.
