# A reader waited for another's load past its own timeout

Found by: a review of the design.

**How it showed.** By reading: a request for shares could wait for a whole rehearsal that another had started.

**Cause.** The cache's lock did not watch a context.

**Fix.** Loads that cross the network are awaited with the reader's context.

**Test.** `TestAReaderStopsWaitingForAnothersLoad`.

**Cost.** None.
