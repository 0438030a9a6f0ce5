# `cluster rotate` panicked in a folder without members

Found by: tests of the operator's tools.

**How it showed.** In a data folder whose nodes had only run inside commands, it replaced the authority, and then panicked.

**Cause.** The listing took the members' folder from its first row.

**Fix.** It asks the folder.

**Test.** `TestAnExportWithoutAClusterOutlivesARotation`.

**Cost.** None.
