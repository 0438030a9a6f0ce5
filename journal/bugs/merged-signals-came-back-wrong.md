# Signals that format 2 had merged came back wrong

Found by: random histories, begun under 2ef3e40e and carried over.

**How it showed.** A wrong import of signals could not be retracted. Of two signals of one day, the first was lost, so retracting the second left a false `validates`.

**Causes.** That format gave each signal candidates. `Unmerge` leaves them out, but the retraction still looked for them. And it took a version for a new signal only if the date had changed, so the second of a day was unexplained, and replaced all before it.

**Fix.** A retraction does not look for those candidates. Other anchors make a new signal too, with the row's date. The date alone, which was tried first, changed nothing.

**Test.** `TestAMergedSignalIsRetractedAndLeavesWhatCameBeforeIt`.
