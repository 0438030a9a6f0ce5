# Logs of signals lost tags and sources without a word

Found by: the review of d138f83.

**How it showed.** A second tag was taken for the count, a count beside an empty cell for a tag, and bad lines at the top for titles.

**Cause.** Any mark ended a column, the count was never read, and any bad line above the first good one was skipped.

**Fix.** A line has one separator, and the count must be a number. A count above 100 that is the tag of a key is refused, unless the tags are in quotes or the file shows lists beside counts. A line with an address or tags is no title.

**Test.** `TestNoTagOrSourceIsDroppedSilently`.

**Cost.** A log with words in its fourth column, or with several separators between the columns of one line, is refused.

**A tester of the fix found** that the title "Key-tag signals per RFC 8145" was refused. A number in prose no longer counts as a tag. The same test shows it.
