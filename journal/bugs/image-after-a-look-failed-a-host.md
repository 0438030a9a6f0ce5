# A copy without its state failed a host that nobody had seen to lack the key

Found by: the developer, while fixing [an earlier bug of updates](update-dated-an-image-that-nobody-saw.md), and `TestACopyWithoutItsStateNeverHelps` with 10,000 series (1604, 2479 and 8332).

**How it showed.** There were three ways to a wrong `no-go`, each ending with a stock BIND and `--set updates=automatic`:

1. The host was seen with K1 in January, and with K1 and K2 in March.
2. It was seen with K1 in January, and a copy without its state came in March.
3. Two copies without a state came, and nothing else. A healthy state after one such copy failed too.

**Cause.** A row that was once seen without a key must keep a date, or it loses that look. It kept the latest, and beside the new image that said that the host trusted only K1 then. In the third way, the date of mere files had moved to `seen_before`, where it passed for a look.

**Fix.** The date of mere files no longer moves to `seen_before`, and a row that must keep a date goes back to its last real look. If that look had a key which the image lacks, the truth is open. The row gets [the candidates of an undated copy](undated-copy-passed-for-a-correction.md): one still has the key in its state, and one started again from the image.

Files that were not understood also changed a row again when they were sent twice, and now do not.

**Which looks lacked a key** was wrong both ways (found by a tester, of clients and connectors). The row's own look did not count, so in a plan of three keys it could lose its date, and the gate opened. And a healthy host that had dropped the revoked key did count, and failed. Now every look counts, against the keys that were published and not revoked on its date. Mending the first alone made the tester's healthy control `undecided`.

**The fix dropped a look at fixed anchors** if some other setting made the row opaque (found by a tester, of imports and updates). Such a dated row no longer passes for one without its state, unless a file that may hold further anchors was not read.

**What was rejected.** Counting only the looks after the key's hold-down would mend the first two ways for January alone, and would drop observations.

**Test.** `TestNoCopyErasesALookOrPassesForOne`, `TestSendingACopyTwiceChangesNothing`. Two rows of `TestAnUpdateGivesWhatTheEditedInventoryWould` held the wrong result, and now hold the candidates.

**Cost.** In the first way the host is `unknown` until its state is sent. A date of mere files that is already in a stored `seen_before` stays there, until an update gives that field.
