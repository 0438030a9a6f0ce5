# An Unbound kept a key that was shipped over a year before its publication

**Found by:** trying a lead of [the fix for Knot](knot-kept-an-early-key.md) on the real program.

**How it showed.** An Unbound had K2 in its image, and was off from the publication to the switch. The plan began 400 days before the publication. With `born: 0s` it failed, as a real one does. Without `born` the switch was a `go`. It was one even if the state had been seen with K2 both 399 and 100 days before the publication, where the first look alone gave a `no-go`.

**Cause.** A key was taken to be shipped at most a year early, which is one day less than Unbound waits. That was a guess, and each observation began the wait again.

**Fix.** The bound is gone. Any program that forgets a missing key is unsure of an early one, unless `born` dates it.

**Rejected.** Doubting only where the plan starts over 366 days before the publication would let the start change a verdict. Counting from the first observation would mend the second input and leave the first.

**Cost.** An Unbound with an early key and no `born` is `unknown` where it could not have learned that key: after a short overlap, or if it was off. For its first hold-down its record does not list the key as trusted. Five tests and two scenarios of other rules, and a group of `root-2018`, had such an Unbound, and now give it `born`. `TestWithholdingAnyLifeGivesNoBetterVerdict` can complain of it [as it does of Knot](../withheld-lives.md).

**Tests.** `TestAProgramMayForgetAKeyBeforeTheFirstPublication`, `TestAnObservationDoesNotDateAKeyThatWasShippedEarly`.
