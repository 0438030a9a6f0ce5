# A sighting just before a break passed for a sure one

**Found by:** trying [the fix for late hold-downs](late-hold-down-went-by-its-hour.md) on the real program. Over 70 random plans had a fault near the publication and a switch near the hold-down's end. Each held 400 resolvers with a gap against 12 exact hours of change, under the same id.

**How it showed.** 27 validated after the switch, where some hours failed for good. Each course had seen the key just before an outage or a fault of the root, or had accepted it just before one.

**Cause.** The rule went by the resolver's own first sighting, and allowed it to be a TTL later. But a little later may be after the break, and so weeks later.

**Fix.** For a timer that is not simulated, each of the two sightings is put off to the end of any break that begins before it is sure. The breaks are the faults of the root that reach it, and the outages of it and its caches. It is in doubt if the second then comes within the leeway of the takeover. None of 32,000 fresh histories is false.

**Rejected.** Waiting for a second sighting in the resolver's state would catch every kind of break, but would give each resolver one more event, for the sake of few.

**Not covered.** A break that is only a setting, such as a clock that goes wrong for weeks within two TTLs of the publication.

**Test.** `TestASightingJustBeforeABreakIsNoSureOne`.
