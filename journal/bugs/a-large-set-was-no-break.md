# Two kinds of break could not put off a sighting

**Found by** trying [the fix for sightings before a break](sighting-before-a-break-passed-for-sure.md) on the real program, with more kinds of fault, and with caches. Each of 12,000 resolvers with a gap was held against ten exact hours of change.

**How it showed.** 23 validated after the switch, where some hours failed for good.

- 21 had no TCP, and a site's `max_reply` was too low for weeks from just after their sighting.
- Two were BINDs. An outage could put off their hold-down, until days of bad signatures restarted it.

**Cause.** Only faults and outages were breaks, and a fault only delayed the second sighting.

**Fix.** A time in which the set may be too large for the way is a break too. For a program whose hold-down a bad set restarts, each such fault before the latest end begins it again. None of the 12,000 is false now.

**Cost.** About 860 without TCP that met such a limit within two TTLs of a sighting, and for long enough, are `unknown`, although few would fail.

**Two failed attempts.** A large set may get through after all. Merged with the other breaks, it hid their beginnings, and 21 more validated. Counting the beginning of every part of a break instead put all behind a long fault in doubt. So the rule is asked twice, with the large sets and without.

**Test.** Four more cases of `TestASightingJustBeforeABreakIsNoSureOne`.
