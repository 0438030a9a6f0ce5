# A later observation hid a hold-down that a helper restarted

Found by: case 741000134 of `TestWithholdingAnyLifeGivesNoBetterVerdict`. It is in 2c2f673d too.

**How it shows.** One of two sites is frozen from before a revocation until ten days after it, and a new key comes out with that revocation. 200 Unbounds have `anchor_refresh: {every: 1d}`. When the new key signs, 32 days later, 102 of them fail for a while. Give them a true observation of three weeks after that, and all 200 validate in that phase.

**Cause.** The helper of a resolver whose home is the frozen site gets a set that only the revoked key signs. It replaces the anchors each day, which ends the new key's hold-down. But while an observation is awaited, no timed helper runs (`replanUpkeep` and `wouldRefresh`). That was taken for the safe side, as if a helper could only help.

**Reach.** The false `validates` is of a time before the resolver's observation, and needs a site that still serves the old signer after its revocation. That phase's decision can be wrong with it.

**Fix.** While an observation is awaited, a pending key is unsure after any fetch at which the helper would replace the anchors by a set without that key. A whole hold-down of other fetches settles it. 105 of those 200 are now `unknown`, and all validate under a sound root. A site that lags for less than the time between two probes can still go unnoticed, if the helper runs just then.

**Tried by somebody else,** on the real program: random plans with four programs, with and without a cache, each with the observation and without. 2 of 40 had a false `validates` before the fix, and none of 120 after it. But 2 of 24 with a freeze of over 45 days still had one. The doubt was renewed only while the key was pending, so it ended two hold-downs later although the site was still frozen. It is now renewed for as long as the key is unsure, and none of those 24 has one.

The test is `TestALaterLookHidesNoHoldDownThatAHelperRestarted`.
