# Pages showed what was not known as good news

Found by: tests of the console.

**How it showed.** Compare said that nobody was broken by a run that was still computing. A play that had ended was drawn as a recovery. A stolen key left every tile green.

**Cause.** Each place took a count of 0 for a finding.

**Fix.** Compare names the phases that it lacks, and follows both runs. Curves stop with the play, and tiles and tables say so. The exposed have a tile.

**Test.** `comparisonWaitsForBothRuns`, `TestWhatWasNotPlayedIsNotKnown`, `TestTheExposedAreShownAsExposed`.

**Cost.** None.
