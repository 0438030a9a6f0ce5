# Doubt about a stolen key was lost

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** Nobody was or might be exposed, if the resolvers were off at the plan's end, ran systemd-resolved, or met a frozen site in the hold-down.

**Cause.** `noteTrust` looked only at a phase's last second, only at RFC 5011, and only at missed revocations.

**Fix.** A revocation counts as seen only in a time in which the resolver surely got the root's sets. A key is possible too if the servers differed on it, or if the next start restores it.

**Test.** `TestDoubtAboutAStolenKeyOutlastsItsCause`, `TestWhoeverMayStillTrustAStolenKeyCounts`.

**Cost.** More exposure is unknown.
