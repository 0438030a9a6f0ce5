# A site in the test of the watch guide sometimes got no query

Found by: the tests of the manual.

**How it showed.** About one run in a hundred failed at `import traffic`. 186 runs in a row passed, so a crowded machine was blamed at first.

**Cause.** Unbound draws its root servers, and the importer now refuses a site without queries.

**Fix.** The scene goes on asking until each site has seen a resolver.

**Test.** `TestTutorialOfWatchingPrintsWhatItShows`.

**Cost.** None.
