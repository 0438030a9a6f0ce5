# The replays of a large plain cache missed its luck

**Found by** comparing the decisions of models 6 and 7 on random faults. Model 7 was not yet released.

**How it showed.** Two kinds of run had become a `go`. In one, a Knot that does not validate missed bad signatures by its draw. In the other, a cache met the brief revocation of a stolen key by the date of its restart.

**Cause.** A plain cache is replayed as a stand-in with static anchors. A static Knot is now in doubt through a fault, so no other draw added anything to that. And only the deleted imitation of clients had freed the stand-in from its dated starts: `hasten` did so for a cache that does not validate, but the stand-in does.

**Fix.** The stand-in has no further probes. Every replay drops a plain cache's starts, and only then makes the stand-in.

**Test.** `TestNoGoRestsOnTheHourOfALargePlainCache`.
