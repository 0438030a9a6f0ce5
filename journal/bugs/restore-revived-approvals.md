# A restore revived approvals

Found by: a test of the operator's tools.

**How it showed.** An approval was taken back after the nightly backup. In the restored cluster, `revoke` was saved on it (restore-revives-approval).

**Cause.** Only a recovery ended approvals. A restore copied the ledger as it was.

**Fix.** A restore adds one command to the backup's log, which voids every approval. It has no time, so replicas that are restored apart hold the same log. Runs without approvals keep their heads.

**Test.** The script `approvals`.

**Cost.** A restored journal has command format 6. To go back to an earlier release, restore with that release. Restore all replicas with the same one.
