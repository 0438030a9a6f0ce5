# Coordinators that ran on through a recovery computed nothing

Found by: `TestRecovery`, in its first run.

**How it showed.** After `cluster recover` on many machines, steps were saved and no report came, until the coordinators were restarted or the journal had had as many writes as were lost. The earlier test stopped every node, as `up` does.

**Cause.** The recovered ledger went on from the survivor's version. A coordinator asks for the changes after the last version that it has seen, which was higher. A request that began at a lost version could also have acted after its refusal was lost.

**Fix.** Each recovery raises the version to the next multiple of 2^32. Whoever asks from an earlier era is told of all pending runs, and forgets the rest. Requests from before are too old to act.

**Test.** `TestRecovery`, `TestACoordinatorThatOutlivesARecoveryGoesByWhatWasRecovered` and `TestARequestFromBeforeARecoveryNeverActs`.

**Cost.** A request that spans a recovery gets status 500, and must be sent anew.
