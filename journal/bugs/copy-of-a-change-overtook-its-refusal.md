# A copy of a change overtook its refusal

Found by: reading the code.

**How it showed.** A removal was refused, and a copy that reached the leader before the refusal was committed was saved.

**Cause.** The leader had a field for waiting out a refusal, and never set it.

**Fix.** It decides no change until its last refusal is applied.

**Test.** `TestACopyOfAChangeWaitsForItsRefusal`.
