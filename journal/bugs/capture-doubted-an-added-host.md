# A capture put a host in doubt that an update had added

**Found by** random healthy records, whose gate must stay open.

**How it showed.** A host was imported and added with `amend --update`. After a later capture it was also rehearsed without TCP, so `revoke` needed a reason. With `--add-population` it did not.

**Cause.** Any resolver without a registered row counted as one that only traffic describes.

**Fix.** If updates have added it, the source with the earliest date counts as having registered it.

**Left as it was.** A row without a date does not settle that. Updates have no order, so it would also lift the doubts of a resolver that a capture had brought. Add such a row with `--add-population`.

**Test.** `TestACaptureDoubtsNoHostThatAnEarlierUpdateDescribed`.

**Cost.** Not measured.
