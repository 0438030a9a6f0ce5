# An early seal skipped the check of luck

Found by: a tester who compared slow plays with quick ones on the real program (early-seal-skips-luck).

**How it showed.** If a later phase played for a few seconds, `rehearse --through switch` exited 0 for a phase that is `undecided` by one resolver's luck. A run that went on saved `revoke`, and was then stopped by the alarm "two different results under one key".

**Cause.** Two functions made final reports. `giveInterim` had its own copy of the end of `Rehearsal.Run`, and the check of luck was later added only to the original.

**Fix.** `Rehearsal.conclude` makes every report that is sealed. An interim calls it with the phases that the play has finished. A sweep's whole run and a revised run already went through `Run`. One predicate, `needsLotteries`, now says both which `go` must wait and which gets further lotteries.

The same reading found that a further lottery replayed the largest resolvers for every phase once any phase had a drop, a later one included. Phases before the first drop now keep the records' own judgement.

A record that the alarm has stopped goes on with `amend --new-model`. That was tried with a rehearsal and a real rollover, both stranded by 42831560 itself. The real one lists a turn for a phase that had no report before.

**Tests.** `TestAnEarlySealIsCheckedForLuck`, and `TestEarlySealsEqualLateOnes` on random inputs.

**Cost.** An interim takes as much longer as the check of its finished phases does. Interims are spaced by twenty times their own length, so that stays under a twentieth of a play.
