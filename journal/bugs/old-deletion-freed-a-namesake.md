# An old deletion freed the backup of a namesake

**Found by** a case on the real program, with a journal in which 2c2f673d had deleted a rehearsal.

**How it showed.** `backup --force` from that journal replaced another journal's only backup of a rehearsal with the same name.

**Cause.** Before log format 7 a deletion did not say when its run was made, so it was matched by name.

**Fix.** A deletion frees a run only on evidence: the date of its making or, if it lacks that, a request that both journals remember from its registration or later. The command's request ids are random, so two journals that share one were one until then.

**Not chosen.** To let no old deletion count would have refused the first backup after an upgrade, wherever a rehearsal had been deleted since the last.

**Test.** `TestADeletionOfAnyFormatFreesOnlyItsOwnRun`.

**Cost.** If the journal has forgotten all those requests, after 65,536 further changes, the old backup stays and must be moved away.
