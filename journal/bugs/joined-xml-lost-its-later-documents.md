# Of joined XML files only the first was read

Found by: a tester (clients and connectors).

**How it showed.** Two signed key responses in one file gave a plan without the second quarter's switch, and so a `go`.

**Cause.** The decoder stopped after the outermost element. So did that of `cluster.json`.

**Fix.** Both refuse whatever follows, but for white space and XML comments. YAML and the API's JSON did already. A PEM file may still hold further certificates, as is usual, and they give no trust.

**Test.** `TestResponsesThatWillNotDo`, `TestACommentMayFollowAResponse` and `TestJoinedClusterFilesAreRefused`.

**Cost.** Joined files must be given apart.
