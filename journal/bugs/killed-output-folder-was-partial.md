# A kill left some of the letters in a folder that existed

Found by: the review of d138f83.

**How it showed.** `owners --letters` left 46 of 3,000 letters, and nothing showed that.

**Cause.** The items of a folder that existed were exchanged one by one.

**Fix.** The folder is moved aside and the draft takes its place, with its owner and permissions. A mount point, the
working folder and one whose parent or owner forbids it cannot be moved. They are still filled item by item, and hold a
file `INCOMPLETE` meanwhile.

**Test.** `TestAFolderThatExistsIsNeverSeenInPart`, `TestTheWorkingFolderStays`.

**Cost.** Another shell that stands in the folder must enter it again.
