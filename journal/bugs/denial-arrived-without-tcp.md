# A truncated denial arrived from a root without TCP

**Found by:** a tester, with variants of a change of algorithm.

**How it showed.** Denials had 1,317 bytes and the key set 1,116. With TCP out at every site for ten days, or with `tcp_per_second: 0`, all validated and the run was a `go`.

**Cause.** Only the resolver's own path could hold up a denial.

**Fix.** The eras of the zone's data also say which sites answer only over UDP. A denial takes the same rule as before, to a server without TCP. A root that is wholly out is still met only at the next fetch of the key set.

**Test.** `TestNoExceptedFaultHidesAHarmFromOutside`, and a situation in the lab. All six real programs of both releases failed there for just the model's five days.

**Still left out.** Denials add no load, so a site with some TCP capacity answers them all.
