# Ten seconds of bad signatures failed every BIND behind a Knot that cannot validate

**Found by:** a tester (the model). No real resolver was run.

**How it showed.** 400 BINDs forwarded to Knots with a wrong clock. Signatures were bad for ten seconds, 25 days before the switch.
All 400 failed at the switch with `short-overlap`, and the phase was a `no-go`. Without the fault it was a `go`.

**Cause.** A regression of [`keeps_unchecked_copy`](failing-knot-hands-on-an-expired-set.md). Such a Knot may keep an unsound or expired copy for a day, but only if it fetched at an unlucky moment.
Its clients were rightly in doubt for that day. But the copy was also treated like the reply of `hands_on_first_reply`, which starts a BIND's hold-down again for certain.

**Fix.** Such a copy puts the pending keys in doubt, as a slow clock's lapse does. The BIND is `unknown` under them until a whole hold-down has run since. A probe that really gets bad signatures still starts it again.

**Test.** `departures/kept-copy-may-restart-a-hold-down` in `test/scenarios`, with its healthy twins.

**Cost.** Within model 4. Where the Knot did keep the copy, the phase is `undecided` and not a `no-go`.
