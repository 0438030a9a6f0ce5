# The repeat of a saved amendment was refused after an upgrade

Found by: `TestUpgradeUnderLoad`, in four of its first eight schedules.

**How it showed.** `amend --update` or `step --correct` was saved by the older replicas, and ran out of time. The last replica was upgraded, and the repeat exited 3, which says that nothing was saved. Nothing was lost or doubled.

**Cause.** Any amendment of a run of another model was refused before it was read. Over HTTP a repeat is known by its request id, but a command's repeat has a new one, and is known only by changing nothing.

**Fix.** The model is asked about last. An amendment that leaves the plan and the population as they are passes, and leaves the model too.

**What remains.** A repeated `rehearse` or `branch` is refused, with the words that the run exists under another model. The newer command line packs an inventory differently, so it cannot repeat the older one's `--population`. The older one gives up on an inventory that the newer release has updated, before it asks the journal.

**Tests.** `TestARepeatPassesBeforeTheRunIsCarriedOver`, and the fault test.
