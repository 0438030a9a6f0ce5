# A new cluster replaced an authority's key or an operator's cluster file

Found by: the review of d138f83.

**How it showed.** `cluster init` on a folder with only `authority/` replaced its private key. A local rehearsal in an operator's folder deleted `cluster.json`.

**Cause.** Only `layout.json` and `nodes/` were looked for.

**Fix.** A folder without a layout is refused if it has anything that a cluster would write. The file `.creating` tells an interrupted creation from somebody's authority. A folder that is a cluster already leaves alone a cluster file that it did not write.

**Test.** `internal/deploy/folder/foreign_test.go`.

**Cost.** None.
