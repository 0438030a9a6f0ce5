# An owner's repair does not act before the plan's start

**Found by:** the developer, while fixing what is dated before the start. **It is still open.**

**How it shows.** A resolver was seen weeks before the start with anchors that do not verify, and has `repair_after` or an
`anchor_refresh` that replaces them. It fails from the start until that acts. Under an earlier start it has long been repaired.

**Cause.** `resolver/recall.go` plays the anchors' past, but no failures, and a repair counts from a failure.

**The attempt.** The helper's RFC 5011 timer now runs in the past. Repairs were left out, because anchors without a date
describe the start itself, and must not be repaired before it. Telling the two apart was not tried.

**Test.** `TestAnOwnerRepairsBeforeTheStart`.

**Cost.** It errs towards failure, and only for one repair time or one run of the helper.
