# A late write got the answer that d9cac0c3 gave to a namesake

Found by: a recorded history of an upgrade under faults.

**How it showed.** A step that was repeated after an upgrade got 200, with another run of the same name.

**Cause.** An answer is tied to its run by a name that the answers of format 5 lack.

**Fix.** In part. A command of format 6 supplies that name itself, and is refused. But the withdrawal that follows every refusal still takes the answer. It does not say whether it stands for a registration, which has no such name, and guessing would call a saved registration unsaved. The rest is retired: it takes a write that began while d9cac0c3 ran and is still being repeated, and that program may no longer run beside this one.

**Test.** `TestALateWriteGetsNoAnswerThatAnEarlierFormatGaveToANamesake`, and `TestALateWriteStaysRefusedAfterAnUpgrade`, which now upgrades from the last format.

**Cost.** None.
