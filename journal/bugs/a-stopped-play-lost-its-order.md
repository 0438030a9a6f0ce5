# A play that was being stopped lost its order

Found by: workers' logs under faults, which warned "cannot play the overload: the run was computed by model , and this release has model 7". It changed no answer.

**Cause.** The brief that stops a play comes without an order, and the conductor took that for its latest. Cues that left before the play had ended named no inputs.

**Fix.** A stop leaves the order as it is.

**Tests.** `TestAStopGivesThePlayNoOrder`.
