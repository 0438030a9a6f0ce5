# `observe`, `backout` and `sensitivity` told of time that was not played

Found by: asking each command about a rehearsal whose play of overload had ended early, after [stories and pages were mended](stories-told-of-unplayed-time.md).

**How it showed.**

- `observe` replayed everybody against a root that drops nothing, and called that the forecast. A resolver that the report calls `load-not-played` could "contradict its forecast", and `--save` saved the lag. Captures were set beside a load without drops or retries.
- `backout` gave its counts and worst minutes "up to" the plan's end, with no word of the play.
- `sensitivity` said "no effect" of an assumption that acts only after the play's end.

**Cause.** None of them read `played_until`.

**Fix.** `observe` compares only whole days before it, and treats later ones like any that the run has not computed: they are left out, and a log that has them is not saved. `backout` says where the play ended, and `sensitivity` in how many rehearsals it did.

A warning alone was considered for `observe`, as the Signals page had. It would have left the contradictions and the saved lag.

**Tests.** `TestNothingTellsOfTimeThatWasNotPlayed`, `TestAPlayThatEndedEarlyIsSaid`.
