# A running replica whose two headers were damaged hung, and never ended

Found by: the developer, while widening the fault test to bits that flip in a running replica.

**How it showed.** The replica logged that it had stopped, but its process stayed. Every request to it waited for as
long as its client did. Three of six seeds of `TestBitsFlipInARunningReplica` showed it.

**Cause.** If neither header is valid, bbolt panics while it holds the lock that every transaction and `Close` need.
The guard recovers, and the lock stays held. The replica waited for its goroutines and for `Close` before it ended.

**Fix.** Any reader that finds damage stops the replica, and that waits only two seconds for the file's other users.
Checking the headers before each transaction was not built: it would cost every read, leave a gap, and cover only this
one of bbolt's ways to hang.

**Test.** `TestAReplicaWhoseHeadersAreDamagedEnds`, and the fault test above.

**Cost.** After damage, a program that embeds a replica may keep the file open until it ends.
