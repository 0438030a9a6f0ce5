# `explain` was refused for a run that had fitted

Found by: a review of the cost of [an earlier fix](readers-outgrew-the-budget.md), and then real processes.

**How it showed.** Five days of overload at eight sites were rehearsed, but a replica with 48 MiB refused to explain any resolver. On `up` with 6 GiB, so did 120 nights.

**Cause.** A replay takes all of a run's shares, and a replica has far less memory than the coordinator that played them.

**Fix.** A replica on which they do not fit asks a coordinator. The answer is the same, byte for byte.

**Cost.** Such an `explain` needs a coordinator. The shares still travel whole.

**Test.** `TestACoordinatorExplainsWhatDoesNotFitAReplica`.
