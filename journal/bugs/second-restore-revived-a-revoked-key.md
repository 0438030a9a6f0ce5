# A second restore revived a revoked key

Found by: a test of the operator's tools, on real processes.

**How it showed.** A restored cluster ran, revoked a key, and lost every disk. The same `restore` was accepted again, and began a second history under the same certificates, in which the revoked key wrote.

**Cause.** A restore refused only peers that were at work. It could not go by `founded`, since it left the same mark itself and must be safe to repeat.

**Fix.** A restore leaves a mark of its own, which the replica changes once the journal has run. A member with that later mark takes no restore.

**Wrong guess.** We first refused a restore if any member remembered a journal. That also refused a new cluster whose units had been started before the restore, as `TestNoReplicaStartsEmptyAfterAKilledRestore` showed. A mark cannot tell that such a journal held nothing.

**Test.** `TestARestoredReplicaKnowsThatItsJournalHasBegun`.

**Cost.** Not measured.

**Still open.** Another cluster's backup is still taken by a cluster that was never restored, or whose members' folders were replaced too. The guide asks for a new `cluster init`.
