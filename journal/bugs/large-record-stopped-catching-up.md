# A field without a bound made a record that no replica could pull

Found by: the review of d138f83.

**How it showed.** After four registrations with a sweep's name of 12 MiB, a replica with an empty disk never caught up.

**Cause.** Nothing bounded that name, a page holds whole records, and a batch of over 32 MiB was turned away. Some thousands of entries with long notes would do the same.

**Fix.** A sweep's name follows the rule for a run's. An actor's name, a revocation's fields and a finding are bounded too. The sender checks the new bounds, so that old logs replay as before. A batch now has room for the largest record that the ledger can read, 1 GiB, which also serves journals that hold such names already.

**Test.** `TestBadInputSavesNothing`, `TestAReplacementGetsARecordThatIsLargerThanAnyCommand`.

**Cost.** A sweep's name with a slash, or of over 200 bytes, is refused.
