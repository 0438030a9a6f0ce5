# Tools counted on nodes that could not work

Found by: tests on real processes.

**How it showed.** `cluster remove`, `revoke` and `rotate` stopped a working cluster: beside a deaf, full or dead replica, beside learners, with the other coordinator down, after a pause of six seconds, and during an upgrade.

**Cause.** Each tool had a check of its own. They counted keys, or any message, or took silence for consent.

**Fix.** The leader decides for a removal and a revocation alike, by who saves an entry just then (point 18). A coordinator is removed only if another answers. `rotate` is refused beside another release, and `--finish` needs an answer from every node.

**Test.** `TestAChangeCountsOnlyOnReplicasThatSave`, `TestAChangeWaitsForTheRollCall`, `TestNoToolCountsOnASilentNode`.

**What failed.** The first fix also refused to revoke the last coordinator that answered, so a leaked key stayed good. The case `core/s10-revoked-coordinator-keeps-worker` showed it. That refusal is gone, since the journal works without a coordinator: `TestTheLastCoordinatorThatAnswersCanBeRevoked`.

**Cost.** One more entry for each change. A node that is gone for good must be removed or revoked before `--finish`.
