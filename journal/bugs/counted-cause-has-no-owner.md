# The cause of a no-go had no owner

Found by: tests of the console.

**How it showed.** The limits excepted `clock-error`, and the no-go blamed `stale-anchor`. `owners --cause stale-anchor` listed nobody.

**Cause.** Records have only the excepted cause.

**Fix.** A ranking for one cause replays those with an excepted one, without their excepted faults.

**Test.** `TestACauseBehindAnExceptedOneHasItsOwner`.

**Cost.** That ranking is slower. The API's `cutoffs` also has the forecast's.
