# A helper kept a revoked key

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** dnsmasqs with `anchor_refresh` were exposed a month after the revocation.

**Cause.** `track` only added keys.

**Fix.** It drops revoked ones too.

**Test.** `TestWhoeverMayStillTrustAStolenKeyCounts`.

**Cost.** One more event for each revocation.
