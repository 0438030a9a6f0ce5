# An early survivor hid a lost majority

Found by: a test of the operator's tools, on real processes.

**How it showed.** One of three replicas was stopped before the first write of a new, restored or recovered cluster. The other two saved a step, and lost their disks. With empty replacements, the cluster turned healthy without the step, and without a word.

**Cause.** A survivor refuses empty replacements only if it knows of a commit, since a first start that is cut short must go on. A commit index is saved only along with other writes, and the entries of a first start often reached the disk before any was committed.

**Fix.** No marker is sent or appended before the history's first commit. Nobody catches up at a first start until all replicas have saved a marker, and each saves the commit index with it.

**Rejected.** Writing the index at a clean stop, or when it first moves, leaves a window in which the others already work. The file `founded` cannot tell either, for the same reason.

**Test.** `TestASurvivorOfTheFirstStartNoticesALostMajority` cuts the survivor off after each message in turn. It also demands that a start which saved nothing goes on.

**Cost.** One more round trip and write at a cluster's first start, and for a replica that starts empty.
