# A host looked better without its state or a drop-in, and its row did not say so

Found by: the developer, while fixing the importer, by withholding each of 283 files of sample hosts in turn.

**How it showed.** Two BIND hosts were unknown in every phase with their state, and validated before the switch without it. Two Unbounds validated throughout without a drop-in that only a wildcard names. Also, a row lost the effect of `assumed: updates` when a forwarder or a digest made it opaque.

**Cause.** Without its state, a resolver is taken to trust today's signers. A directory was taken to have been copied whole. Neither was written down, and `assumed: updates` does not count in a row that gives `updates`.

**Fix.** The rows have `assumed: learned` and `assumed: drop-ins`, which the report repeats beside its decision. No withheld file of the 283 now improves a verdict without a mark. A row whose tracking was assumed gets a stuck candidate when it becomes opaque.

**What cannot be done.** A copy without a drop-in is, byte for byte, the whole copy of a healthy host. So no reading can tell the two apart, and the verdict itself must improve unless every stock Debian Unbound is unknown. For the same reason the mark is on every such host, and the gate asks no reason for it. A service's settings or a second resolver's files can still be left out without a mark, since any host may have them.

**Test.** `TestWhatIsAssumedIsInTheRow`, `TestADirectoryThatIsTakenToBeWholeIsMarked` and `TestAnotherDoubtDoesNotHideThatTrackingWasAssumed`.

**Cost.** One more sentence under the decision of most imported fleets. Earlier releases refuse the two new values.
