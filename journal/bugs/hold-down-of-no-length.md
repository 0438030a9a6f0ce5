# With a hold-down of `0s`, the fast path never ended it

Found by: the review of d138f83.

**How it showed.** 19 of 20 appliances never trusted the new key, and the phase was a false `no-go`. In the plain scheduler all did (postponed-hold-down-never-ends).

**Cause.** A fetch that only postpones a hold-down counts as repeatable, because it moves a deadline away. With `add_hold_down: 0s` it moves the deadline to the present second, so no later one was found, and the fetch was repeated for ever.

**Fix.** Such a fetch is unrepeatable. The random cases now draw `0s`.

**Test.** `TestAHoldDownOfNoLengthEndsAsInThePlainScheduler`.

**Cost.** These fetches are played one by one, for such profiles only.
