# The note of a finding or an amendment was acknowledged and dropped

Found by: the review of d138f83, and for amendments a tester (clients).

**How it showed.** Two operators saved the same finding at once, each with a note. Both got status 200, and one note was in no journal. An amendment that changed nothing lost its note and reason too.

**Cause.** The second write was taken for a copy of the first, since only a step's words were compared.

**Fix.** The same finding in other words is a write of its own. In a real rollover, an equal amendment in other words gets an entry without changes. The first version refused it if it was sent at the same time, and the fault test's `TestBooks` caught that as a refusal without a reason. Putting the note into the write's intent was rejected: the repeat of a request from before an upgrade would no longer have been recognised.

A tester of the fix found that a late copy with other words than its repeat was carried out anew. It undid a later correction, or lifted a later lag, and so gave a false go. Such a copy now adds an entry with its words and does nothing else. The entry of a finding does not count as news.

A repeated `rehearse --actual` lost its note in the same way, and now adds a `target` entry with it. A refusal, as for a step, was rejected because that command is also how a stopped record is resumed.

A tester of the fix found that the earlier copy of a refused write could still add its note, if a colleague had saved the same in other words. That refusal is now recorded like any other. In reverse, a saved write's repeat with a stray parameter was refused after a later note, because the ledger knew only the last wording. It now keeps each one, for as long as it keeps the answer.

**Test.** `TestEachWordingOfAWriteKeepsItsAnswer`, `TestARealRolloverLosesNoNoteOfARepeatedRehearse`, `TestALateCopyOfAFindingLiftsNoLaterLag`, `TestEachWordingOfAFindingIsSavedOnce`, `TestARealRolloverLosesNoNoteOfAnEqualAmendment`.

**Cost.** Log format 4.
