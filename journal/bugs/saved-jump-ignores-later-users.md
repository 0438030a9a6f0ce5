# A saved jump is weighed only once

Found by: the property test of the order of writes.

**How it showed.** A source with one user jumped, and the look was saved. An update then gave it 5,000 users, and the gate stayed open.

**Cause.** A look kept its verdict, and not who had jumped.

**Fix.** Each look names a blob with the addresses. The gate weighs them again by the present users, plus those that were taken away without a reason.

**Test.** `TestASavedJumpCountsWithUsersThatAreEnteredLater`. Its first form computed no reports, and so could never have passed.

**Cost.** A blob for each look, and up to one more entry an hour while sources jump. Looks of d9cac0c3 have no list, and stand as they were saved.
