# Forms acted twice, or on a run that had changed

Found by: tests of the console.

**How it showed.** An old What if undid an amendment. A double click rehearsed an option twice. A form without a quorum came back without a word, and a viewer was offered every button.

**Cause.** A form carried only the run's name, and an option took the first free name.

**Fix.** A form carries a digest of what it showed. An option has a name of its own. The console knows a viewer's certificate.

**Test.** `TestAnOldFormStartsNothing`, `TestAViewerIsOfferedNoWrite`, `remedyIsFoundAndTaken`.

**Cost.** None.
