# A repeated log was saved again after other writes

Found by: a recorded history with lost answers.

**How it showed.** `observe --save --note` was repeated after a log of another day, or an update of users. The note stood in two entries, and the seal could change.

**Cause.** A repeat was known by its finding, which is worked out afresh from all logs and the present population. [The earlier fix](repeated-log-doubled-its-note.md) covered only a log of the same day.

**Fix.** In log format 7, a command is a repeat if the run keeps all its signals, and has its operator's note with a finding from its first day on. It then saves only a change of the lagging keys, of the names, or a finding that a step's date outdated, and never the note. A copy that another write has overtaken goes by the same rule.

**Tests.** `TestARepeatedLogIsSavedOnceWhateverCameBetween`, which also delivers the first copy last, and `TestARepeatThatFindsALagSavesItWithoutItsNote`.
