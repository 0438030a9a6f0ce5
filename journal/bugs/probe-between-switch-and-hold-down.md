# Unbound validated although a probe could come between the switch and the end of its hold-down

**Found by:** the developer, in a held-out run of the lab (`unbound-64` of seed 24611, Debian 12).

**How it showed.** The real Unbound failed for an hour or two where the model validated, in 7 of 9 repeats. Its clock had put its probes off,
so its hold-down ended two hours after the switch. It needs no wrong clock, though. These are 24 Unbounds 1.17 that were restarted an hour apart, with a TTL of two days.
Each build had a trial of its own, and the real programs differ from one to the next.

| The switch follows the publication by | Missed failures before | Now | Really fail now | `unknown` now |
|---|--:|--:|--:|--:|
| 30d6h | 6 | 0 | 5 | 14 |
| 30d10h | 1 | 0 | 2 | 24 |
| 30d11h | 3 | 0 | 3 | 24 |
| 30d12h | 1 | 1 | 1 | 0 |
| 30d13h | Not tried | 0, in three trials | 0 | 0 |

The miss at 30d12h is taken to come from the lab's stepped clock. That rounds a gap of just under 12 hours up to 12, so a probe can come in the very second in which the hold-down ends.

**Cause.** After the first gap, the model's probes keep the mean interval of 11.4 hours. The 63rd after a sighting then always comes 1.8 hours before the hold-down's end, and none in those hours.
Nor did any first see a key more than 11.4 hours after its publication, and a fleet that had started together stayed in step. Real gaps are each drawn, and last up to 12 hours.

**Fix.** Such a time is in doubt, until the hold-down has ended even if it began at the latest (`resolver/race.go`). Failures are drawn as before, so no `no-go` is lost.

**Tests.** `TestAHoldDownThatMayEndAfterTheSwitchIsInDoubt`, with its healthy twins, and `TestARaceWithARevocationLeavesALastingDoubt`.

**What was guessed wrong.** It was first read as a knife edge that the generator should have kept off. The generator is unchanged.

**What was rejected.** A draw for each gap would leave nothing to skip ([timers](../timers.md)). A whole interval of doubt after every hold-down would leave safe plans `undecided`.

**Cost.** Within model 4. A switch that comes 30 days after the publication, and less than a probe interval more, can be `undecided` where it was a `go`.
A program without jitter still has the verdict of its drawn hour.
