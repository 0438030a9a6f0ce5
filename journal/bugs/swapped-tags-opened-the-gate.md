# Mixed-up names of tags opened the gate without an entry

Found by: a black-box test of a cluster.

**How it showed.** A sound log was saved again with its two `--key` names swapped. Another day's lag vanished on a replica that restarted, and that one saved `revoke` without a reason.

**Cause.** The run reads all its logs by the latest names. Even a repeat changed those, outside the chain of entries, and replicas remember a review by the head.

**Fix.** A command that changes the names is no repeat. Tags that would trade names are refused if a saved signal, which the command does not give again, tells them apart. Three earlier rules silently kept the old names in some cases instead. Black-box tests opened the gate through each, since either naming may be the mistake.

**Test.** `names_test.go` in `observe`.

**Cost.** None.
