# Mixed-up names of tags opened the gate without an entry

Found by: a black-box test of a cluster.

**How it showed.** A sound log was saved again with its two `--key` names swapped. Another day's lag vanished on a replica that restarted, and that one saved `revoke` without a reason.

**Cause.** The run reads all its logs by the latest names. Even a repeat changed those, outside the chain of entries, and replicas remember a review by the head.

**Fix.** A command that changes the names is no repeat. Tags trade names only by a saved log that is given again, and tells them apart. A first rule let any such log do it, and one stale source was then enough. At first only the kept names went by that rule, and the comparison by the given ones, which lifted a lag of the same day. Refusing every renaming was considered, but a real mistake must be correctable.

**Test.** `TestNamesThatAreMixedUpOnASoundLogHideNoLag`, `TestCorrectedNamesMakeAnEntry`.

**Cost.** None.
