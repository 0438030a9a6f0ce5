# A change between two dates was only sampled

Found by: holding a gap against exact days of change, in random histories.

**How it showed.** K2 signed for six days and was backed out. A BIND had stopped losing its state at some time in the six months around that. It validated, and the run was a `go`, although a change on one of those days fails it. Two fields that changed on different days escaped too, such as a manual Knot that became an automatic PowerDNS. And a client of two caches with harmless changes was `unknown` throughout.

**Cause.** The change was tried every 15 days, and only some mixes of old and new values were. An earlier setup also stopped counting after 45 days, even if the root was out or withdrew the key in that time.

**Fix.** [Both ends in every mix, and one course that bounds the rest.](../bounded-gaps.md) The 45 days count only while the root is sound.

**Tests.** `TestNoDayOfChangeFailsAResolverThatValidatesInItsGap`, `TestNoPlanLetsALaterRowEraseAFailure`, `TestHarmlessChangesOfCachesLeaveTheirClientsSound`.
