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

## Two gaps in that fix

**Found by:** a tester (the model). No real Unbound was run for either.

**An observation wiped the race.** 200 Unbounds were seen an hour before the switch, with a hold-down that ended 90 minutes after it. 150 validated, and one alone was a `go` on 4 of 8 seeds.
Only a sighting noted a race, and an observation replaces all doubts. Now a race is also looked for at each observation, and there or at the plan's start it may be under way already (`joinRace`).
`TestAnObservationEndsNoRaceThatItShows` shows it.

**A revocation in a step of its own left no lasting doubt.** A minute after the switch, it gave 200 `validates` in a later phase, although a probe forced into the window failed 13 for good.
Only the era that began the race was searched. Now every era that begins within it is. That moves only the race's end, which lies after the revocation, so no earlier phase depends on the step.
Nor does a race that is yet to come replace one that is running. `TestARaceWithARevocationLeavesALastingDoubt` has the cases and their healthy twin.

**Cost.** Within model 4. Those resolvers are `unknown` where they validated.
