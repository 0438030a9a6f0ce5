# A mend without a date missed the state

**Found by** tests through the command line.

**How it showed.** BINDs that were given K2 long ago lacked it at the switch. With a date they had it.

**Cause.** Without `learned`, only the image got the key, and a program stores none that is unpublished.

**Fix.** The key is also stored at the origin.

**Tests.** `TestAMendWithoutADateReachesTheState`.
