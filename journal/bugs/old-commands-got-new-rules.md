# A rolling upgrade forked the journal

Found by: a recorded history under load, with one replica upgraded.

**How it showed.** A planner kept a study of a colleague's run. The replicas of d9cac0c3 saved it, and the upgraded one refused. Its version lagged for good, and later writes were judged differently on it.

**Cause.** The fix that keeps planners from colleagues' studies had no guard by format. Nothing compared today's ledger with the released one on more than a few stored logs.

**Fix.** The guard. The new test found two more differences, both from the rewritten gate. A step that format 5 refuses for an incomplete report still changes `LastDecided`, and a rehearsal's step on another date still needs a reason for its forecast. Both now replay as released. The first generator missed one of them, since it never made a run for a further seed.

**Test.** `TestReleasedCommandsLeaveWhatTheirReleaseLeft` draws every field of formats 1 to 5. It compares all that the ledger keeps after each command with sums that d9cac0c3 wrote. 1,200 logs of 200 commands agree, and 200 are kept.

**Cost.** None.
