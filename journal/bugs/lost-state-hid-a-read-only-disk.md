# A lost state hid a read-only disk

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** With `state: lost`, `read_only_from` was ignored, and the run was a `go`.

**Cause.** One value stood for both faults.

**Fix.** `Behaviour.TurnsReadOnly` holds for either state.

**Test.** `TestADiskTurnsReadOnlyEvenIfTheStateIsLost`.

**Cost.** None.
