# A second restore revived a revoked key

Found by: a test of the operator's tools, on real processes.

**How it showed.** A restored cluster ran, revoked a key, and lost every disk. The same `restore` was accepted again, and began a second history under the same certificates, in which the revoked key wrote.

**Cause.** A restore refused only peers that were at work. It could not go by `founded`, since it left the same mark itself and must be safe to repeat.

**Fix.** A restore leaves a mark of its own, which the replica replaces once it has caught up. It is refused if its member, or any replica or coordinator that answers, remembers that the journal has run.

**Test.** `TestARestoredReplicaKnowsThatItsJournalHasBegun`.

**Cost.** A new cluster whose replicas were started by mistake before the restore needs `cluster init` again.
