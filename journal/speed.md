# Where the time goes

## Problem

The first end-to-end rehearsal (cdd7655) took 17 to 21 s on 32 cores, against a target of 3 s. In one process it used
204 core-seconds: a survey (49), a count of doubtful seconds (28), a settlement (23), the verdicts (74) and another count (26).

## What was tried

Core-seconds for the example in one process, on a busy machine; single runs, which vary by about a tenth.
[The performance page](../docs/performance.md) has the waits.

| Change | Commit | After |
|---|---|---|
| Count from a log, settle storms in step, skip whole restarts, ignore changes of size that cross no threshold | 258a050 | 61 |
| Take the retries of failing resolvers out of the bounds | 2decbfc | 55 |
| Halve a storm's rounds, and double the windows | 082141c | 45 to 52 |
| Build with a CPU profile | c9fba3b | a tenth less |
| Guess the storm from one resolver in 16, instead of surveying everyone | b001b89 | a tenth less |

The profile is now flat: no function has 4% of it. What remains is structure. A plan with a storm simulates everyone nearly twice:
up to the storm, to settle it, and then under the settled cut-offs.

The sample gains little on the example (69 to 60 with all 32 threads busy), because without the survey's logs the settlement
must simulate everyone to find who waits. It gains more where there is no storm: 64 steps went from 112 to 85.
Counting the sample's spikes ahead of need cost more than it saved, and was taken out.

## Designs not taken

These are estimates, from before the sample: a survey of 16, a settlement of 8 and a verdict pass of 27.

| Design | Would give | Why not |
|---|---|---|
| Judge in the first pass, then redo only the resolvers that the storm touched | 44 instead of 50 | Each must be simulated twice more, to take its old counts out. |
| Settle the storm within the verdict pass | 35 instead of 50 | The waiting resolvers would carry their records, and no block could be finished before the storm is. |
| Keep each resolver's state at each step, so that an amended plan starts there | The unchanged phases for nothing | About 1 GB for each step, to save at most 12. Resolvers are replayed through those phases without meters instead. |

## Wrong guesses

- We estimated 10 core-seconds a pass before writing the model. The first verdict pass took 74.
- We expected the storm to be the hard part of the example. It is a sixth of the time.
- The example hid the worst case. A plan that strands most resolvers did not finish at all: see [background load](background-load.md).
