# A `go` rested on an hour, where a life was not on the list of eventful ones

**Found by** trying [the fix for lucky sightings](go-rested-on-a-lucky-sighting.md) on the real program. 1,800 random lives were each rehearsed 20 times. Those whose verdicts varied were then given all users, and a limit.

**How it showed.** 34 of the 52 that varied had a `go`, under a steady root.

| Who has all users | What the hour did |
|---|---|
| One with `repair_after` | Its failure began early enough to end within the grace, or did not. |
| One whose helper runs at a restart, 20 hours after the switch | Its old copy lasted that long, or did not. |
| One whose disk turns read-only near the publication | It had stored the key by then, or not. |
| A BIND that starts without a state just after the switch, behind a cache | The cache still had the old set, from which it takes both keys, or not. |

**Cause.** Under a steady root, only those with one of five kinds of event were replayed.

**Fix.** The rule now says who needs no replay: one that has not failed, and whose keys, like its caches', nothing but a fetch can have changed. So `loss` now counts too. Of 9,600 more lives, only some with `loss` kept a `go`. In 1,000 draws each, 34 of those 36 failed for long enough in at most 1%, and two in 1.4 and 1.9%, which the replays may miss.

**Not chosen.** Replaying everybody needs no rule, but costs a small `go` 30 times its work.

**Tests.** Four more cases of `TestNoGoRestsOnTheHourAtWhichANewKeyIsSeen`, and `TestNoGoRestsOnTheHourAtWhichAFailureBegins`.
