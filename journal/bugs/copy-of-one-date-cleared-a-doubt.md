# A copy of the same date cleared a doubt

Found by: [a reading of the manual](../manual.md#ten-questions), which followed the upgrade's advice to import hosts again.

**How it showed.** Two updates brought copies of one Unbound under one date. One was understood. The other had an unknown setting, a missing include, or no state and an unidentified forwarder. In either order the host validated, and the run was a `go` without an objection. The doubtful copy alone gave `undecided`.

**Cause.** To be opaque without candidates, or without a state, counted as ignorance, which gives way to any answer of its date. That is right only if the opaque copy is a part of the other. But a setting that one copy has and the other lacks shows that they differ, and the understood one may be the one from which a file was left out. The facts do not say which it is.

**Fix.** A doubt gives way to a row of its date only if it asks nothing but whether the host is stuck, for want of its state. Any other is a rival value, like two values of any setting. A row that may be anything is the one that stands, so no later table of signals gets past it.

**The same mistake between two dates.** A known host's copy with an unknown setting [leaves its time in doubt](later-row-cleared-opaque-time.md), even after a better one. With its `root.key` withheld as well, it did not, and the phase was a `go`. Now any copy that may be anything does.

**Cost.** An update that merely lacked a file is no longer settled by the whole copy under the same date. A later copy settles it from then on. The time before stays in doubt if the host was already known, until the row is retracted.

**Rejected.** Keeping the old rule for a missing file: an Unbound without its `root.key` gives the same cells with an unknown setting as without one. Dropping the exception for the state too: `--set updates=automatic`, which the row's own note advises, would no longer settle it.

**Later.** [Two more ways](a-copy-cleared-a-doubt-in-two-more-ways.md) showed when the fix was tried again.

**Tests.** `TestACopyOfTheSameDateAnswersNoDoubtButAMissingState`, `TestWithholdingTheStateOfAnUnreadCopyClearsNoTime`.
