# A later start hid overload

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** Stale boxes flooded the only site through a hold-down. With a start before that, 39 of 100 resolvers lacked the key. With a start 60 days later, the run was a `go`.

**Cause.** A capacity without a date held only from the plan's start.

**Fix.** It holds from the first simulated second. That uncovered a panic in `play/site.go`, which looked at a page already dropped when an overload ran on across the start.

**Test.** `TestALaterStartHidesNoOverload`, and case 1501643 of `TestEveryFailureAfterThePlaysEndIsOneOfTheWholePlay` for the panic.

**Cost.** The census covers the simulated past, and a shortage there is played.
