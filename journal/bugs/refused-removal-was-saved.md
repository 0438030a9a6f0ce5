# A refused removal was saved later

Found by: tests on real processes.

**How it showed.** `cluster remove` exited 3, and the replica was removed a moment later.

**Cause.** A cut-off follower held a copy, and nothing tied that to the refusal.

**Fix.** A change names the index that its sender had read. The state keeps the last refusal for each member, which answers every older copy.

**Test.** `TestARefusedChangeStaysRefusedForItsCopies`.

**Cost.** One more read for each change.
