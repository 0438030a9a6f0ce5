# During an upgrade, a correction needs no approvals

Found by: a tester of the upgrade.

**How it showed.** A dry run passed a correction that made an approved step a `no-go`.

**Cause.** An older replica answered, by its own rules, and would have saved it too.

**Fix.** Upgraded replicas withdraw an older one's correction of such a record, as they do its irreversible steps. The command refuses it before it asks.

**Test.** `TestAnOlderReplicasCorrectionOfAnApprovedRecordIsWithdrawn`.

**Cost.** Harmless corrections of such a record also wait for the end of the upgrade.

**Since.** Only 2c2f673d may run beside the next release, and it asks for those approvals itself. So the veto of corrections, the check in the command and this test are gone.
