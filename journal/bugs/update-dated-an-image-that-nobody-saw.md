# An update made a healthy host look as if it had been seen without the new key

Found by: a tester (the second round of fixes).

**How it showed.** A stock BIND without its state was `undecided`. The same files with `--set updates=automatic`, as its note advises, made it a `no-go`. So did a healthy Unbound that was replaced by a BIND without its state, even one with both keys.

**Cause.** The importer leaves the date off such an image, but an empty cell kept the stored one. An image with a date and no `learned` says that the host trusted nothing else then. After a change of program, the old candidates also held the row to the old image.

**Fix.** `limitCopy` drops the stored date if the host was seen with a new key that the image lacks, or if the date did not apply to the candidate that follows RFC 5011. Another program's candidates go with its state. Fixed anchors behind an unidentified forwarder are treated like any other fixed anchors.

**What was rejected.** Always dropping the date would erase a real look at a stuck host. Keeping the other program's state would vouch for keys that the new one never had.

**Test.** `TestACopyWithoutItsStateNeverHelps` now draws Unbound, changes of program and undated copies. A host that nothing showed without the new key may fail only if its last files do.

**Cost.** An undated row stands for the plan's start, so at first it lost its earlier observations too, which could erase an outage. Now a row that was once seen without any one key of the plan keeps its date (`TestAnUpdateGivesWhatTheEditedInventoryWould`). That made [some hosts fail wrongly](image-after-a-look-failed-a-host.md).

**An undated copy with the new key took the date of a look that lacked it** (found by a tester, of updates), which erased the look and gave a false `go`. `keepDatedLook` now leaves such a copy only the keys that were seen. The cost is that a mended host may fail until a dated copy comes.

**Files that were not understood lent their date to the next image** (the same tester), which gave a wrong `no-go`. That date is now dropped too. Alone, this would lose a real look that an undated, opaque copy had covered, so that look is first added to `seen_before`. `TestAnUpdateGivesWhatTheEditedInventoryWould` shows both fixes.
The first form of that rule was content with any one new key, which a tester got past with a plan of three.
