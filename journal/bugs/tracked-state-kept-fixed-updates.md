# A host that had moved from fixed to tracked anchors failed after an update

Found by: a tester (imports and updates).

**How it showed.** An Unbound had fixed K1 and K2. It was then imported with a healthy state that was over 15 days old, without `--observed`. Each copy alone validated, but after the update the host failed from the switch on.

**Cause.** Such a row leaves `updates` empty and assumes it. So the stored `manual` stayed, beside the guessed image K1, and fixed anchors are those that both the image and the state have.

**Fix.** A state that assumes `updates` clears fixed anchors that were stored without a state, if it has learned some key. At first any state did, so a tester (the last fixes) cleared a stuck host with one that lacked the new key.

**Test.** `TestAnUpdateGivesWhatTheEditedInventoryWould`, "a state after fixed anchors" and "one that has learned nothing".

**Cost.** The host then rests on that assumption, as its copy alone does, so the gate asks for a reason.
