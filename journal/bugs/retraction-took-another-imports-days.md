# A retraction took the days of another import

Found by: random histories, begun under d9cac0c3 and carried over.

**How it showed.** One import had a signal of 4 March, and another those of 4 and 5 March. Retracting the second took both days. After retracting the first, the second could be refused.

**Cause.** Format 3 did not keep which row gave a fact.

**Fix.** A carry-over reads the run's populations of that format in order. For each resolver it notes the dates on which an import ended, and the days that came late. A retraction leaves the days that an earlier import is then known to have given. That also mends runs which 2c2f673d has carried over already.

**Rejected, on paper.** Numbering the rows anew fails, since a number holds how many days the row cites, and repeated days left no trace. Never taking cited days would leave a wrong import's sightings standing. Refusing would bar nearly every import of that release.

**What cannot be known.** That a later import repeated a day. So retracting the first import takes that day from both. Send the other file again to restore it.

**Cost.** The carry-over reads each of those populations once. That was not measured on a large record.

**Since replaced.** That fix (commit 2ce90b99) left a false `validates`. [A refusal](retraction-took-repeated-bad-news.md) now covers both, and the carry-over no longer reads those populations.
