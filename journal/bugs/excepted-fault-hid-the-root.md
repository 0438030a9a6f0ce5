# An excepted fault hid harm from the root and from caches

**Found by:** a tester, with 500 random pairs of runs. The second of each gave the resolvers one more fault, whose cause both excepted.

**How it showed.** In 43 pairs the fault turned a phase from `no-go` into `go`. It hid outages, frozen sites, hasty ZSK rolls, caches that lose denials, and algorithms that the program lacks. A daemon that would not start hid everything about its caches.

**Cause.** The hidden causes had been added one by one, mostly for the resolver's own faults.

**Fix.** `resolver/hidden.go` looks at each stage of a fetch alone. A daemon that is down goes on noting how its caches stand.

**What is left.** That left 19 pairs, and a rule for faults of the root during a hold-down then followed. In most, a failure that the phase before has counted runs on into the next, or the excepted cache is off and would also have failed if it were on. Simulating a twin without the excepted fault would be exact for a resolver's own faults. It was not built, since it doubles those resolvers and does nothing for a cache's fault.

In the 17 pairs that remain, some phase turns into a `go`, but no whole run does. One made by hand does: the cache lacks the key and is off throughout, with `upstream-down` excepted. That is a known issue.

**Test.** `TestNoExceptedFaultHidesAHarmFromOutside`, and `TestNoExceptedFaultMakesAHarmOfWhatIsNone` for the healthy twins.
