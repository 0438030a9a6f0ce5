# A repeated log doubled its note

Found by: a recorded history with a killed client.

**How it showed.** `observe --save --note` was repeated after another site's log of that day, and the note stood in two entries.

**Cause.** A repeat was known by its finding and words together, and the other log had changed the finding.

**Fix.** The words count if they stand with any finding of that day's logs.

**Test.** `TestARepeatAfterAnotherLogOfItsDaySavesNothing`.

**Cost.** None.
