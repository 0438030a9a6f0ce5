# A lag used up the room that a `go` needs for chance

Found by: reading the gate's margin, and then on the real program.

**How it showed.** 300 resolvers with 20 users each fail for four hours after the switch, about 700 users at once, under limits of 2,000. The margin was 1,283. A bank with 1,100 users signalled without K2, and `revoke` needed no reason. The same news as an observation left the phase `undecided`, since the other 183 users are too few for chance. A jump passed likewise, and so would added users.

**Cause.** The check of drift and chance only said whether a limit broke, so the gate knew only the records' margin. That check also held the drift against the limit, and then the chance, but never both. That part was only read: adding them up changed no decision of that fleet under five limits near its edge, on six seeds each.

**Fix.** One tally has the drift and the spread on top. A `go` must stand with it, and its report keeps that limit as `limit_with_chance`. The gate weighs lags, jumps and eased terms against what is left, here 815.

| Option | Outcome |
|---|---|
| Take the report's own margin from it | Rejected. In a large population it comes from a sample that errs high, and `remedy` and sweeps compare margins. |
| Have a coordinator try the drift again for the gate | Not built. A lag needs a number, and each update would cost another pass. |
| Replay one resolver's luck on top of it too | Rejected. The drift already has one draw of that resolver, so a large one would count twice. |

**Wrong guess.** At first any sample that cleared a `go` gave the figure. In the coarsest, one resolver stands for the whole margin, so `halvard` at 2% kept 75,982 of 2,840,968 users in `publish`. That sample now clears a `go` only if it leaves seven eighths of the margin.

**Tests.** `TestTheMarginLeavesAGoItsRoomForChance` and `TestACoarseSampleTakesNoRoomThatChanceDoesNotNeed`, seen to fail before, and `TestDriftAndChanceAddUp`.

**Cost.** On 32 cores `halvard` at 2% took 269 to 275 processor seconds, and 277 to 284 before, in three runs each. Its `publish` now leaves the gate 2,553,977 users. Where the second sample clears a `go`, it counts each resolver twice, and the gate keeps more room than everybody's play would ask for, so a lag may come early. Gains by the drift no longer count in fractions of a user.
