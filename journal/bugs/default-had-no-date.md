# A default had no date

**Found by** reading the rules of evidence against the code.

**How it showed.** A later `clock_set_after` mended the past of a resolver that was registered with a date and a wrong clock.

**Cause.** An empty cell gave no fact, so the first value held from the origin.

**Fix.** In an operator's dated registered row, it is the default on that date. Random histories of every field then showed that only the last change of program was tried with a fresh state. Now each is.

**Regressions.** Comparing with the last release through the command line found two. The default outranked an older update only once a later one came, which turned a past failure into a `go`. It now counts only if no value precedes it. A default that a later row spelled out was taken for a change, which left the clients of two such caches unknown. Defaults that all software shares are now compared by value. One that depends on the software still counts as a change.

**Tests.** `TestAnEmptyCellOutranksNoEarlierValue`, `TestADefaultThatIsSpelledOutIsNoChange`, `TestADefaultOfADatedRowHasItsDate`, `TestHistoriesOfEveryFieldKeepTheLawsOfEvidence`.
