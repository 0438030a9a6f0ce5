# A wait knew when its regime would end

Found by: `TestTheFutureReachesNoPhaseOfAnyKindOfInput`, in 8 of about 4,500 inputs.

**How it showed.** Under deep overload, a later capacity, fault or end changed the verdicts of a phase that kept its key.

**Cause.** `LastingGap` spaced a wait's draws by how much was left of the regime, whose end lies in the plan's future.

**Fix.** It goes by the regime's age.

**Test.** That one, which keeps the seeds. Three attempts at a small input of the same kind did not show the bug.

**Cost.** Draws at a starved site are closer for a while after each change of regime.
