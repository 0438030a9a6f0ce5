# `needed` can miss the tries that follow a burst

Found by: a tester of the fixes to the load. **Still open.**

**How it shows.** 10,000 resolvers that lose a fifth of their queries restart one second before a phase begins. About 2,000 try again five seconds later, but the new phase needs about 100. If the site's capacity falls in that very second, the phase is a `go` that playing contradicts. Without that fall, the burst makes the earlier phase short, and the later one is played too.

**Cause.** The census counts all of a fetch's lost tries in its first second, so nothing carries them into the next phase.

**What is left to try.** Carry the peak of the last retry budget into a new phase's `needed`. The meters of the solver's legs would have to hand that on.

The same tester found `needed` too low in about one in a hundred random inputs of weeks with 30 checkpoints, mostly in phases of a few seconds. The worst was 1,652 for 3,055. Their causes have not been traced.

**Test.** `TestRetriesAfterLossCountInThePhaseInWhichTheyCome`, which is expected to fail.
