# A mend that set a clock back left the hold-down as short as it was

**Found by:** the developer, in a held-out run of the lab (`bind-70` of seed 61301, Debian 13).

**How it showed.** A BIND's clock was 28 days ahead, and its owner set it 50 days before the switch. The model said `validates`, and the real one failed at the switch and never learned the key. It repeats.

**Cause.** A program stores the end of a hold-down as a date by its own clock. The model knew that for `clock_set_after`, but a mend kept the time that had passed, as if the dates moved with the clock.

**Fix.** A mend that sets the clock back, by its offset or its drift, leaves the anchors' dates as they are. So a hold-down lasts so much longer, and at its next start a BIND distrusts a key that it accepted
on a date that is yet to come. In 18 trials on each Debian release, BIND, Unbound and Knot then agreed in every phase, with mends during the hold-down, just after it and long after it.

**Test.** `departures/mend-sets-a-clock-back` in `test/scenarios`.

**What was guessed wrong.** The first fix looked for keys with a later date at the mend, before its restart. A key that BIND trusts only in memory is pending too, so the start of its hold-down passed for its acceptance,
and `bind-70` still validated.

**Limits.** A clock that is set forward is not taken to shorten a hold-down, although it may. An observed `pending_since` may be by either clock, so this errs towards `fails`. No trial showed it.

**Cost.** None measured.

## Dates that a right clock gave were moved too

**Found by:** a tester of the fix. Both were regressions, and a false `fails` for good.

**How it showed.** One mend set a clock 400 days ahead, and the next set it right a day later. Hold-downs then lasted 400 days longer, and a BIND distrusted a key that it had accepted before. The real programs validated.
A clock that was behind for a day did the same to an Unbound. And a BIND that was observed to trust the new key, with a clock too far ahead to verify anything, lost that key once its clock was set.

**Cause.** A step forward was left out of the elapsed time, but each step back counted in full. An observed key was dated by the host's clock, even if it cannot have accepted any by that.

**Fix.** A step back first undoes earlier steps forward, and that part delays only what was dated since. A step forward counts as far as it undoes steps back. Such an observed key is dated by true time.

**Tests.** `departures/clock-wrong-between-two-mends` and `departures/observed-key-under-a-hopeless-clock` in `test/scenarios`, and `TestSkippingPastMendsOfAClockChangesNothing`.

**Limits.** A BIND whose clock leaps past the end of a hold-down really trusts the key. The model still starts that hold-down again while it rejects sets, so it can fail one that is mended less than a hold-down before the switch.
If a wrong clock starts a hold-down again and also ends it, the key is not distrusted afterwards. The lab cannot set up the observed case.

**Cost.** Within model 4.
