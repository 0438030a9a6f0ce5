# A state was timed by a TTL that its resolver caps

**Found by** a tester who varied the timers in an Unbound's `root.key`.

**How it showed.** A stock Unbound whose probes had failed for 46 hours validated. Its copy of the keys had run out after 24.

**Cause.** `failsForNoReason` used the plan's TTL of 48 hours.

**Fix.** A set runs out at the host's own cap, or else its software's.

**Test.** "failing past its cap", in `TestAllThatAStateSaysCounts`.

**Cost.** Under that TTL, a stock Unbound is opaque after one day of failed probes, not two.

**A later fix.** `patience` also used the plan's TTL, so an Unbound that was silent, and not failing, was believed for 48 hours where its timers allow 24. It now goes by the cap, for a program whose probes do. `TestTheDateOfTheCopyDecidesWhoIsStuck` had held an Unbound that was silent for at least 34 hours to be healthy. That has let two probes pass, so the case now demands `opaque`, and one of 10 hours stands beside it. The tests are `TestAnUnboundThatIsSilentFor46HoursMayBeStuck` and the seeded `TestAnUnboundMayBeStuckAfterTwoOfItsOwnIntervals`. An `--observed` that is a day too late can now make a sound Unbound opaque.

**A date without an hour.** A tester showed that it was taken at its first second, so 46 silent hours passed. Its last second was tried: that made the guide's own sound Unbound opaque, as it would any that is copied before its first probe of the day. Now a host may be stuck if it had surely let one probe pass at midnight, and may have let two by the day's end. No sound host meets that.

That rule also caught the healthy twins of the cases `opnsense-python-module` and `policy-zone-hides-root-keys`. Their last probe is 24 hours before the day of the copy, and that of the tester's host 23.5 hours, so no limit on the silence parts them. What does is that the twins have just the root's keys, and the tester's host lacks one. So the worst moment now counts only for a resolver that lacks a key or keeps an old one. Any other has two intervals before the day. The twins' files are no real ones: a running Unbound writes its state at most 12 hours apart.

**The evening before.** An Unbound that lacks a key and stopped in the 12 hours before midnight has the very files of a sound one that is copied early.

| Tried or weighed | Result |
|---|---|
| It may be stuck | One of 271 cases failed. `later-copy-stops-the-probes` demands that 40 such Unbounds, last written at 18:00, validate. |
| The files' own times | Not built. `tar` and `rsync -a` keep the host's, so the tool that copied would decide the verdict. |
| Its `updates` is assumed | Taken, as for a state without any `--observed`. |

So the row still validates, but the report says on what that rests, and an irreversible step needs a reason until the next copy. The guide now gives the hour. In 135 daily copies of 24 sound hosts, no row had the assumption with the hour, and 44 of 3,240 without. No verdict was `unknown` and no step needed a reason in either record. `TestADateWithoutAnHourHidesNoSilence` demanded `opaque` for this shape, and now demands the assumption.

One that has the root's keys is believed for 24 hours before midnight, as the twins must be.
