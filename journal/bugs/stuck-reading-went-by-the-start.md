# A stuck reading went by the plan's start

**Found by** `TestMovingTheStartChangesNoRecord`, in 7 of 250 cases from 5500000. After the first fix, 5 of 2,000 from 5600000 showed the second cause.

**How it showed.** A resolver that was seen before the start without any key of the plan validated from one start, and was `unknown` from another. So did a client of such a cache.

**Cause.** Both are in the worse readings of a look (`population/readings.go`).

- `StickTo` gave the stuck reading an image without a date. Such an image describes the plan's start, so its owner's `repair_after` ran from there, and not from the look.
- A key that is missing at the first look could have gone at any time since second 0. So a look before the start had no such reading, and the cache's clients had no doubt from it.

**Fix.** The reading keeps the date of its look, and the key may have gone at any earlier time.

**Tests.** `TestTheOwnerOfAStuckResolverGoesByItsLook` and `TestTheStartChangesNoReadingOfALook`.

**Cost.** Not measured.

**Beside it.** Case 5500172 took 46 processor seconds, since each doubt of a forecast went through all the troubles of an account. They are now found by bisection.
