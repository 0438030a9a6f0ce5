# A broken promise stayed a go

**Found by** tests through the command line.

**How it showed.** TCP was promised by February and seen closed in March. The update changed no resolver.

**Cause.** Only a look at the keys outranked a mend. A setting's date did not reach the derived row.

**Fix.** In a population with mends, `settings_before` repeats such a value with its date, which outranks an earlier promise of that field.

**Tests.** `TestADatedSettingOutranksAnEarlierPromise`.
