# A state file said more than was read

Found by: testers' round trips of real resolvers (bind-says-trusted-but-fails, timers-of-a-slow-clock, overdue-probe-passes) and cases from public reports (late-key-hides-outage, pending-key-seen-once). 180 fresh round trips found the last item.

**How it showed.** Real BINDs and Unbounds gave SERVFAIL where their imported files validated.

**Cause.** The importer took three things from a state: which keys, pending since when, and one date. It allowed every resolver 15 days of silence.

**Fix.** `importer/host_state.go` reads every field, and the importer's notes list what each means.

- A probe is overdue after two of its own intervals.
- Unbound's `count` and `query_failed` count. So does the date of a trusted key, if the resolver needed it sooner: it becomes a look in `seen_before`.
- BIND's "trusted since" is only the end of a timer. If no older key signed then, the key is pending, and trusted in a second candidate.
- A journal with a later serial makes the row opaque. In the lab's copies the serials nearly always agree.
- Times are corrected by the clock that the operator gives.
- A stuck row took its trusted keys for its image in every candidate, if `anchors` was set. With `state: lost` it then validated where the real BIND failed for 200 hours. The candidate that follows RFC 5011 now has the real image.

No format changes: looks and candidates can say all this.

**What failed.** The first version took a lone key that was trusted after the switch for a late one. Two round trips then failed falsely, because the state had been made anew. That is now a candidate.

**A clock from another row.** At first only one plain `clock_offset` that is behind corrected a hold-down. Now `facts/clock.go` takes the furthest behind that any draw, drift, candidate or earlier setting allows, less what the import was told. `TestAClockFromAnotherRowCorrectsAHoldDown` tries each form.

A tester then found two faults. A lognormal `clock_set_after` had the least value 0, which means "never set", so a sound host failed. Its least is now a second (`TestAClockThatIsSetAfterADrawnTimeDelaysNoHoldDown`). And a hold-down that had ended by the copy was not corrected, since its date was not in the row. A key that came shortly before it was needed now gets two looks, a second apart, and a slow clock corrects both. A drawn clock makes that row opaque. "Shortly" is `inception_offset` and a day, since a slower clock rejects signatures anyway (`TestASlowClockCorrectsAHoldDownThatHasEnded`).

Three more had one cure. A draw that rarely leaves the clock far behind gave `fails`. A BIND with a slow clock from another row was believed from its copy on. And the two looks were corrected again by a clock that the import had been told. Now a hold-down that may end too late gives two ways. The worst has the slowest clock and no later copy's word for the key, and the best has the fastest and all copies (`TestARarelySlowClockFailsNobody`, `TestASlowClockFromAnotherRowLeavesBINDInDoubt`). Two ways for every corrected row were rejected, since the clients of an opaque cache are `unknown`. The cost: such a host stays `unknown` after a repair, until a signal or a new state shows the key, or its import is told the clock.

**Left.** An Unbound that was off, and whose helper saw the key twice, still counts as having seen it once.

**What about 230 further round trips showed.** The first two are fixed. The others are leads, and have no test.

- Seed 6020: a Knot that was switched off soon after its copy validated, since [the look drew the hour of its probes anew](look-redrew-the-hour-of-the-probes.md).
- Seed 8051: a Knot behind an Unbound validated, although [its hold-down ended after the switch](caches-jitter-saved-a-late-hold-down.md).
- Seed 7066: a BIND failed for an hour before it was switched off, which the row misses.
- Five owners replaced a state by the new key alone while the old one signed. A lone copy from after the revocation does not show that, so those past phases validate.
- Seed 6008: a BIND was off when its hold-down ended, and took the key at its start. After further copies, the worse reading stays as its past, so one phase fails falsely.
- Seed 6011: a BIND 9.18 that lists both keys validated while its state had the new one pending. Its row fails.

**Tests.** `internal/importer/host_state_test.go`.

**Cost.** In the same 180 round trips, whose machines are often off when they are copied, `unknown` after the copy rose from 20% to 23% of verdicts. Missed failures after the copy fell from 14 to 0.
