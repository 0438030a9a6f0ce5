# A valid write is refused along with a colleague's

Found by: the review of d138f83. **Still open.**

**How it shows.** Two operators send one step at once, one of them without the reason that it needs. Both may be refused. Nothing is saved, and the valid one succeeds when it is sent again.

**Cause.** A refusal holds for every earlier copy of what the write asks for, whoever sent it ([final-refusals.md](../final-refusals.md)).

**What was tried.** First a refusal held only for its sender's copies, but then a colleague who repeats a lost step could no longer settle it. 8de46cf let it hold also for a colleague's copy on the same terms: the same seal and inputs, and a note and a reason in both or neither. A tester of the fix found three ways to have a write saved after its repeat was refused:

- A repeat that was refused through a colleague's refusal was not noted under its own sender. Her first copy then put a `revoke` into a real record.
- A colleague's repeat without a note did not settle the first copy.
- During an upgrade, a copy that an older replica held had neither sender nor terms, and met no refusal.

The fault test missed them, because the same commit had stopped it from taking most colleagues' refusals as final. The fix is undone, and those rules of the checker are as they were.

**Why no such fix can work.** The first and the third could be mended, but the second is the fix itself. Ann's valid step is on its way, and Bob's is refused. If Bob was repeating her lost step, hers must never be saved. If he acted by himself, hers should be. The journal gets the same messages in both stories. Having Ann's command ask again by itself fails likewise, since that command may be the very one that Bob takes for lost. A needless refusal costs one more command, and a step saved after its refusal may be irreversible, so the refusal stays final.

**Tests.** `TestAValidWriteIsNotRefusedWithAColleagues` shows the bug, and is expected to fail. `TestARefusalHoldsForEveryEarlierCopy` holds the promise that outranks it.
