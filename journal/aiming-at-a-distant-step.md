# Aiming at a distant step

**Problem.** `TestSchedules -round-trip` [missed two of three planted bugs](checking-the-changed-tests.md). It has few steps acknowledged, and each of those bugs needs a certain fault at one of them.

| Option | Finding |
|---|---|
| More schedules, or stretched ones | [Tried before](schedules-at-a-distance.md). They take minutes, and a catch stays a matter of luck. |
| One story for each bug, aimed at one step | Chosen. They take 15 to 50 s, mostly waiting. No schedule was changed. |

Each story runs at 200 and 600 ms, with 1% loss. None waits for a time of the test's own. A fault lasts until the replica in question has answered, or has given up by its own ticks.

| `TestADistant…` | Planted bug | Caught | How |
|---|---|--:|---|
| `StepThatOnlyItsLeaderHolds` | Commit on the leader's disk alone | 38 of 38 | 23 times the step was acknowledged. Otherwise a follower had first panicked, at a commit beyond its log. |
| `ReplicaThatHasForgottenAStep` | Let a rolled-back replica vote | 38 of 38 | A replica without the step was elected. |
| `ReplicaThatHasMissedAStep` | Read without a barrier, once caught up | 38 of 38 | The checker found the stale read. |

Eight runs of each were at 600 ms. The load was 50 to 250 on 32 cores. The sound program passed all 72 runs, 12 of them on two cores that other fault tests used too. CI plants the three at 200 ms, and `TestTheFaultTestCatchesEachBug` notices when one no longer applies.

## Wrong guesses

- **Cutting the leader off does not put a vote to the test.** A replica that has started reads no peer's message until it knows who is revoked, and for that it needs all replicas or a caught-up majority. So with the leader cut off, the planted bug passed. Now the leader still answers that question, and only its messages of Raft are held. The near `TestAReplicaThatForgotAStepDoesNotVote` kills its leader. It fails with the bug, but only afterwards and for want of progress.
- **The simulation's "read without a barrier" never gets as far as a step.** The coordinators then read a journal that has not begun, and keep the founders from beginning it. The test fails at its start, so the narrower bug is planted.
- **A dead follower made the test wait for six minutes.** A story now ends as soon as a node has ended by itself.

## Double counts in a play

| Role | Killed, frozen and cut off by | Planted | Caught |
|---|---|---|--:|
| A coordinator that conducts, and a leader that does | `TestACoordinatorThatConducts` | A troupe's answer is heard twice. | 1 of 1 |
| A coordinator that adds up | `TestACoordinatorThatAddsUp` | A sum has one answer twice. | In CI |
| A spare, and then the whole crew | `TestASpare` | A troupe that a spare has taken over is cast again. | **9 of 15** |
| A worker that has a spare | `TestAWorkerWithASpare`, which is new | The same | 15 of 15 |

In the two misses that were read, the leader had given its conductor up after the loss of the crew, and had played everything again. So what the spares played never reached the report. The new test strikes one worker at a time. All four now also fail for an overlap that a further try has mended.
