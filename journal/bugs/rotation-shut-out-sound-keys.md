# A rotation shut out sound exports and clients

Found by: tests of the operator's tools.

**How it showed.** After `rotate --finish`, an export that was made without a running cluster failed `--verify`, and a running console got 403. An `up` that was starting could write the operator's old key back.

**Cause.** The fix for S8 trusts only the signers on record, and a command's replicas have keys in memory. Only nodes read their files again. Writing a client file also saved the certificates that it had loaded.

**Fix.** A command records the key that signed its export. Every client follows a rotation. A client file is written without touching the certificates.

**Test.** `TestAnExportWithoutAClusterOutlivesARotation`, `TestARunningClientOutlivesARotation`.

**Cost.** An export that an earlier release made without a cluster cannot be told from a thief's once its authority is retired, and needs `--head`.
