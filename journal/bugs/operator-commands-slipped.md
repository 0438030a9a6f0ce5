# An empty flag lifted a check, and two cluster commands failed halfway

Found by: a tester (operator).

**How it showed.** `journal --verify FILE --ca ""` accepted anybody's record, and `--cluster ""` chose the local folder. `cluster move` exited 2 after the move, if a member's private key had been removed. A killed `cluster init` could not be completed.

**Cause.** An empty value stood for a flag that was not given. The list of members loaded their keys. The layout, which makes a folder a cluster, is written before the members.

**Fix.** An empty `--ca`, `--head`, `--cluster` or `--data` is refused. The list comes from the authority's record. `.creating` stays until all members are enrolled, and until then a repeat goes on.

**Test.** `internal/cli/testdata/cluster.txtar`.

**Cost.** A script that passes an empty `--cluster` must leave it out.
