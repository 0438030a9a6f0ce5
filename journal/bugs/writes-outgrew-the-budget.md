# A write over HTTP took a replica to four times its memory budget

Found by: a tester (operator).

**How it showed.** With a budget of 96 MiB, a one-row `update` of an inventory of 2 million rows took a replica to
417 MiB, and a posted inventory of 21 MiB to 331 MiB. Twelve backups that nobody read took 80 MiB, and were never cut off.

**Cause.** Only reads had lines and a guard. Any number of bodies was held at once, and the reader of populations could
not be interrupted.

**Fix.** Bodies over 64 KiB share a sixth of the budget. The checking of a large write takes turns and is guarded, but
its way to the ledger is not, so a refusal is final like any other. The reader asks for room after each block of rows,
and before it loads YAML. Backups have a line and a write deadline.

- The guard alone was too slow: sixteen writes that began at once reached 179 MiB. Hence the turns.
- A body that waits unread holds half of an HTTP/2 connection's window, so a second would stall the request that both
  wait for. It gets status 503 instead.
- A body that is too large to hold cannot be compared with the write that its id has saved. That gets 503, since
  both 200 and a refusal might be false.

**What failed.** A tester of the fix found that the guard blamed its only job for the whole heap. Three of four
commands that rehearsed at once were refused for good, and so were a real rollover's steps beside them. Now only the
reading of a posted inventory, an `update` or a very large document is guarded, and it gets 503 if others may be to
blame. A body of unknown length had also taken all the room at once, and one that was too large was read without a
deadline. Taking the room step by step then let two such bodies wait for each other, so one that holds some gets 503.

**Test.** `TestWritesKeepWithinTheBudget`, `TestAWriteIsNotBlamedForTheMemoryOfOthers`,
`TestABodyOfUnknownLengthTakesOnlyTheRoomThatItFills`, `TestBodiesThatWaitDoNotStallTheirConnection`, `TestABackupHasAWriteDeadline`.

**Cost.** Both writes above are now refused at that budget, where they were saved. Large writes wait for each other on
a small replica. With 8 or 16 threads and 96 MiB, the peak was still up to 118 MiB.
