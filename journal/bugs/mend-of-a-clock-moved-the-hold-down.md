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
