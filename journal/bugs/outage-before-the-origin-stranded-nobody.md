# An outage before the origin stranded nobody

**Found by:** `TestMovingTheStartChangesNoRecord`, in case 9011675.

**How it showed.** A Knot without TCP, behind a cache with outages by `mean_gap`, validated for longer if the plan started later.

**Cause.** One outage strands it for good, and only those from the origin on were played.

**Fix.** The prelude [finds the stranding from the last outage](../origin.md#outages-before-the-origin).

**Tests.** `TestAnOutageBeforeTheOriginStrandsAClient` and `TestMovingTheStartPastAnOutageAtRandomChangesNoRecord` in `internal/sim/resolver`.

**Cost.** Such a client plays its own prelude. Speed was not measured.
