# A blank cell in a dated sheet lifted a lag

**Found by** scenarios written by hand, which send what is no news of a resolver after a saved lag.

**How it showed.** A sheet `id,users,observed_at` had no count for a bank whose signals lacked the new key. The lag went, and `revoke` needed no reason. For a healthy resolver that nobody had observed, such a row made the switch a `no-go`.

**Cause.** A row with nothing but a date repeats the last observation, or else the first anchors. The gate took that for a newer observation, although it repeats one from before the lack.

**Fix.** Only a look that gives keys is news for a lag. And in a file with columns for other fields and none for keys, an update's date alone is no look. Refusing such rows would have broken the files that use them to repeat a look.

**Two mistakes in that fix,** found on the real program. In JSON Lines, one line's members counted as columns of all, so a date that repeated a lack was dropped and the gate opened. Each row now goes by its own. And a retraction lost its date too, so it left the look that the last release had made of the same row. It then kept the date if the record had that very row, and so took another file's look of that day, which gave a false `validates`. Nothing stored tells the two apart, so such a retraction is now refused.

**Tests.** `TestADateWithoutKeysLiftsNoLag`, `TestABlankCellOfADatedCountIsNoLook`, `TestAnotherLinesMembersSilenceNoDate`, `TestRetractingABlankRowTakesNoLook`.

**Cost.** A comparison reads the facts of each lacking resolver that has been observed since. It keeps their chunk open meanwhile.
