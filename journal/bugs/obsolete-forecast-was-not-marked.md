# An obsolete `go` stayed unmarked in the journal

Found by: a tester (operator's tools). It was in d138f83.

**How it showed.** `switch` was taken on its planned date, and an amendment made it a `no-go`. The journal and its export still had the forecast's `go`, not marked as superseded. Nor was any `seed` entry ever marked. No gate went by them.

**Cause.** An amendment superseded the entries that the run's phases held, and a phase lets go of its forecast when its step is saved.

**Fix.** From log format 4, it supersedes every forecast of a phase that changes, and each `seed` entry that is of such a phase or will be replaced. A tester found that the first fix superseded one that nothing replaced.

**Test.** `TestNoObsoleteDecisionIsLeftUnmarked`, `TestASeedsEntryStandsWhileItsPhasesDo`.

**Cost.** Longer lists in `supersedes`.
