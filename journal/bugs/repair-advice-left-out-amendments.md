# The advice for a lost population did not repair a run that had been updated

Found by: the developer, while fixing [the check of blobs](nothing-checks-blobs.md).

**How it showed.** `backup` said to rehearse the run's files again. After that it was refused as before.

**Cause.** An update makes a population that is in no file.

**Fix.** The advice and the manual add that the amendments must be repeated on the new run. That makes the same blobs.

**Test.** `TestTheSameFilesAndUpdatesBringBackALostPopulation`.

**Cost.** None.
