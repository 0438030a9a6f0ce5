# A hold-down that began late went by its lucky hour

**Found by:** trying a lead of [the doubt of a gap's hour](gap-ends-shared-one-hour.md). 150 random plans delayed the new key by a frozen root, or by a cache that was off, cut off or stale. Each held four programs with a gap against 24 exact hours of change.

**How it showed.** 12 of the 600 validated after the switch, where some exact hours failed for good. In each the root was frozen at the publication, the switch came within two days of the hold-down's end, and the cache restarted at the switch. The three faults of a cache showed none, since they end by putting everybody in step.

**Cause.** The rule worked out the hold-down's beginning in advance, from the publication, the birth and one outage. Anything else that delayed it was missed.

**Fix.** The resolver notes at its own first sighting whether the hold-down can end within a TTL of a takeover, on either side. At another hour it could have begun up to a TTL after the publication or a site's thaw, so that counts too. An observation of a pending key does the same, and one of an accepted key clears it, as does a key added by hand. The working-out is gone. None of the 600 is false now.

**Rejected.**

- A longer list of what can delay a key. A cache's failure can end in too many ways.
- Asking the account when the resolver was first served. It keeps nothing from before the plan's start, so the start would change a verdict.
- Noting the key and not the takeover. After a back-out, a later switch would then reach back into earlier phases.
- Two TTLs from the sighting, without the thaws. That was shorter and landed first, but counted a cache's delay twice. A sound wait of 35 days was then no `go` behind plain caches, as `TestNoGoRestsOnTheHourOfSmallPlainCachesInStep` showed.

**Test.** `TestAHoldDownThatBeginsLateNeedsItsLeewayToo`.
