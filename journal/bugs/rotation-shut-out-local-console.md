# A rotation shut out a local folder's console

Found by: a test on real processes.

**How it showed.** After `cluster rotate` and `--finish`, a running `console --data` answered 403 for good. If it ran the nodes itself, `--finish` was refused.

**Cause.** Such a command makes its certificates in memory, and only those in files were renewed.

**Fix.** A member without files asks the folder's authority for a new certificate once that has changed.

**Test.** `TestACommandOfALocalFolderOutlastsARotation`.

**Cost.** Such members read the authority's files as often as others read their own.
