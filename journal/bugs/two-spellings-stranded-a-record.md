# Two spellings of one id kept a record from being carried over

**Found by** [trying](../trying-the-last-fixes-again.md) the fix for [addresses in brackets](address-in-brackets-lost-its-signals.md) on records of 2c2f673d.

**How it showed.** That release had registered `2001:db8::1`, and taken `[2001:db8::1]` in an update for a newcomer. `amend --new-model` then exited 2, so the rollover could take no further step. Nothing was lost. A host name beside its `xn--` form had done the same since those became one.

**Cause.** A carry-over gives the registered rows their facts again, as an update would. So it met the check that refuses a newcomer in a second spelling, and each spelling that a release learns made that check stricter.

**Fix.** What a run already has is no newcomer. All 21 of the tester's records now take the new model with their verdicts unchanged. Nobody else has tried this fix.

**Test.** `TestTwoSpellingsThatARunAlreadyHasAreCarriedOver`.
