# An owner's repair did not act before the plan's start

**Found by:** the developer, while fixing what is dated before the start.

**How it showed.** A resolver was seen weeks before the start with anchors that do not verify, and had `repair_after` or an
`anchor_refresh` that replaces them. It failed from the start until that acted. Under an earlier start it had long been repaired.

**Cause.** `resolver/recall.go` played the anchors' past, but no failures, and a repair counts from a failure.

**Fix.** `resolver/recall_upkeep.go` runs the owner and the helper in the past, and a repair that is under way goes on into the plan.
They act only on anchors that go back to a date. Any others describe the start itself, and must not be repaired before it.

**Tests.** `TestAnOwnerRepairsBeforeTheStart`, and `TestMovingTheStartChangesNoVerdict`, which now draws repairs.

**What failed.** The first attempt repaired a resolver that was failing by its clock, and not a BIND that had lost its keys to a slow one.
