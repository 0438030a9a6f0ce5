# A prefix kept the key of an address that got its row later

**Found by** a tester, with random orders of updates on the real program. 42831560 has it too.

**How it showed.** A /24 had fixed anchors and only the old key. One of its addresses signalled both keys, and a later update gave that address a row, a small BIND. The prefix validated, and the plan was a `go`. With the two files in the other order it failed.

**Cause.** Whether a prefix hears a signal was decided on its arrival. A new row made only the other rows of its own address give up their good news.

**Fix.** The prefix around a new row gives up that sender's good news too, by the same function. It keeps the lacks, since a new row is no evidence against them.

| The address signalled | Prefix | Signals first, before | Now | Row first |
|---|---|---|---|---|
| Both keys, with or without earlier lacks | Fixed anchors | `validates` | `fails` | `fails` |
| Both keys, after no lack or one in the hold-down | RFC 5011 | `validates` | `validates` | `validates` |
| Both keys, after a lack past the hold-down | RFC 5011 | `validates` | `unknown` | `validates` |
| Only a lack past the hold-down | RFC 5011 | `unknown` | `unknown` | `validates` |

**Test.** `TestALateAddressLeavesItsPrefixNoKey`.

**Cost.** The last two rows still depend on the order, on the side of caution. A dated look at the prefix ends that doubt. Rows that were added before this fix are not revisited. An update that gives rows to 8,000 addresses with 60 days of signals in 40 prefixes takes 18 processor seconds, against 2.

**What testers of the fix found.**

- The gate took the signals that the prefix gives up for a retraction, so a healthy new row needed a reason. They are now routine where the prefix gains a note that they were sent, which no retraction leaves (`TestALateAddressIsRoutine`).
- A kept lack was stored a second time, and a retraction took only one. And a log that was sent before and after the row left that row a key when it was retracted, as it had before this fix (`TestARetractionFindsTheSignalsOfALateAddress`).
- One command that retracted a signal and gave its address a row handed that row the signal, and the retraction passed for routine. The copies are made from the records as they were before the command, so it is now refused (`TestNoLateAddressGetsASignalThatIsBeingRetracted`).
- Each retracted day copied all senders' facts, and that update took over 40 s. The check now copies one sender's.
