# Later dates reached phases that kept their keys

Found by: testers of the record and the play, and the review of d9cac0c3.

**How it showed.** One plan and seed were a `go` after another rehearsal, and `undecided` in a fresh folder. After a late ceremony or a new end, earlier reports were stale. The next update took out of a tally what was never in it, and the alarm stopped the record.

**Cause.** A key hashed the plan's past, but the population saw the whole timeline. A signal's candidates depend on who signs on its day, and act in every phase. Installs, changed settings and mends after the plan's end were dropped, though they explain later observations.

**Fix.** Deriving sees only `facts.Outline`, and every key hashes that whole value. Resolvers are drawn without regard to the end.

**Test.** `TestTheFutureReachesNoPhaseThroughAResolver`.

**Cost.** Once a run has updates or signals, moving a step that publishes a key or changes the signers computes all its phases again.
