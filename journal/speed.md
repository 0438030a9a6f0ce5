# Where the time goes

This engine has been replaced: see [skipping](skipping.md).

## Problem

The first end-to-end rehearsal (cdd7655) took 17 to 21 s on 32 cores, against a target of 3 s. In one process it used
204 core-seconds: a survey (49), a count of doubtful seconds (28), a settlement (23), the verdicts (74) and another count (26).

## What was tried

Core-seconds for the example in one process, on a busy machine; single runs, which vary by about a tenth.
[The first release's figures](past-figures.md) have the waits.

| Change | Commit | After |
|---|---|---|
| Count from a log, settle storms in step, skip whole restarts, ignore changes of size that cross no threshold | 258a050 | 61 |
| Take the retries of failing resolvers out of the bounds | 2decbfc | 55 |
| Halve a storm's rounds, and double the windows | 082141c | 45 to 52 |
| Build with a CPU profile | c9fba3b | a tenth less |
| Guess the storm from one resolver in 16, instead of surveying everyone | b001b89 | a tenth less |

The profile was then flat: no function had 4% of it. What remained was structure. A plan with a storm simulated everyone nearly twice:
up to the storm, to settle it, and then under the settled cut-offs.

The sample gains little on the example (69 to 60 with all 32 threads busy), because without the survey's logs the settlement
must simulate everyone to find who waits. It gains more where there is no storm: 64 steps went from 112 to 85.
Counting the sample's spikes ahead of need cost more than it saved, and was taken out.

## Simulating everyone once

A storm touches a quarter of the example's resolvers. The rest can be judged in the pass that finds out who is touched.
Each row is a pair of single runs on 16 threads, old and new in turn. The machine was busier for the second.

| Design | Before | After |
|---|---|---|
| Divide the pass, and simulate the touched from the start for the settlement, and again for their verdicts | 44.7 | 41.0 |
| Pause the touched at their first watched attempt, in about 200 bytes each, and go on from there (b99da79) | 55.1 | 46.4 |

The second was kept; the first is the same commit without the saved states. It also makes any further settlement cheap,
since only the touched are judged again. We did not build its rival, which judges everyone first and then takes the old
counts of the touched out: that simulates each of them twice more, and bounds cannot be subtracted.

The rest of the gain came from [fewer steps](timers.md), [cheaper restarts](restarts.md), [fewer rounds in a storm](overload-settlement.md)
and [smaller results](overload-proof.md). [Checkpoints](amending.md) lost.

## Wrong guesses

- We estimated 10 core-seconds a pass before writing the model. The first verdict pass took 74.
- We expected the storm to be the hard part of the example. It is a sixth of the time.
- The example hid the worst case. A plan that strands most resolvers did not finish at all: see [background load](background-load.md).
- We expected the divided pass to save a third by itself. The touched were a quarter of the resolvers but two fifths of the work before the storm.
- Dividing it kept the logs alive through the settlement, and the peak memory of the example rose by half until the waiters were made smaller.
- Twenty small edits of the example, such as a nightly restart or signatures that last three days, found six that had not ended after 25 s on 12 threads.
