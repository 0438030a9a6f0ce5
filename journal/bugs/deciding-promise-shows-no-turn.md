# `sensitivity` showed no turn for a promise that decided the run

**Found by:** a tester (advice).

**How it showed.** A `go` rested on the mend of one large resolver. Its share had "no turn even at 100%".

**Cause.** The search stopped at a 64th of the share, where a resolver with a low draw is still mended. It then reported the upward side, on which 100% cannot move.

**Fix.** A promise that holds that far is also tried at 0%. If the first side cannot move, the other is reported.

**Test.** `TestAPromiseThatHangsOnOneDrawTurnsOnEverySeed`.

**Cost.** One more rehearsal for each such promise.
