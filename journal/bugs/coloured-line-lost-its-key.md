# A line with a colour code lost its key in silence

Found by: a tester of the file readers.

**How it showed.** A key file that was saved from a coloured terminal gave fewer keys than it showed.

**Cause.** The code was read as the name of another zone, or began a comment with its semicolon.

**Fix.** A colour code outside a comment is refused, with its line.

**Test.** `TestAColouredLineIsNotDroppedInSilence`.

**Cost.** None.
