# Wrong names of tags lifted a saved lag

Found by: trying the last fix from other sides.

**How it showed.** A bank signalled only K1. One log with swapped `--key` names lifted its lag, if that was over 32 logs old. So did two wrong namings in a row.

**Cause.** The check read only the newest logs, and let a tag pass to a key that had none, which left the other key unguarded.

**Fix.** The check reads all logs. After any change of names, [a lack of any published key counts](../only-evidence-lifts-a-lag.md).

**Tests.** `TestNamesAreHeldToTheOldestLog` and `TestOnlyLaterEvidenceLiftsASavedLag`.
