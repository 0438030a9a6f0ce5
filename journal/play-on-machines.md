# The exact play on separate machines

The play gives one machine's digests on 128, also when the leader and a tenth of the workers are lost. **All four targets for its wait are missed.** The waits fell by a fifth to a third, partly through changes inside the troupes. [A later run](thousand-machines.md) had 500. Machines were borrowed three times, for 88 core-hours in all.

## The first question

With 128 workers as processes on one machine, `halvard` takes 84 exchanges, and 316 MB of answers reach the leader. With 32, `echoing-storm` takes 488 exchanges and 460 MB, and `starved-spill` 439 and 682 MB. The digests do not depend on the number of workers. But those processes share a few cores and a loopback, so they cannot say what the wait is made of.

**Is a play on 128 machines held up by those bytes, by round trips, by the leader's own work, or by the slowest worker of each exchange? And is that always the same worker?** Each answer calls for another design. The targets are set for 128 workers, and the slowest of 128 cannot be told from fewer.

## The second question

It was all four. The bytes have since been cut to between a third and a seventh. On one machine, far wider windows cut the exchanges to under a half, but cost the troupes up to twice the work.

**Where an exchange costs 10 ms and waits for the slowest of 128, which window is quickest? And does a relay's sum pay for its extra hop?** The same machines show whether `twenty-million` fits 32 workers of 4 GiB, which is more memory than one machine here has to spare.

## The third question

Wider windows lost, and a few workers turned out to be slow for minutes on end.

**With those left out, what are the waits on 128 workers, also after losing a tenth of them and the leader?** The relay's sum is tried once more, against passing answers on, since its sort ran on one thread. `twenty-million` on 32 workers is still to be run.

These are the seconds at 3be25dfd, with two coordinators and by [that release's method](past-figures.md#on-many-machines). The faults hit 13 workers and the leader.

| | No fault | Killed | Frozen |
|---|---|---|--:|
| An inventory of 2 million rows | 5.8, 5.3, 5.9 | | |
| `halvard` | 6.2, 5.3, 5.1 | 5.8, 5.7, 7.0 | 7.1 |
| `echoing-storm` | 9.9, 9.6, 9.6 | 11.4, 11.3, 12.1 | 11.3 |
| `starved-spill` | 18.1, 18.8, 19.4 | 17.9, 21.8, 17.5 | 18.4 |
| `twenty-million` | 19.0, 19.8, 16.7 | 24.7, 18.8, 18.3 | 23.7 |

On 32 workers, `twenty-million` took 31.5 s, and no process held over 1.7 GiB.

## Where the time goes

Each pair is one run at 2386164d, from the first machines, and one at 3be25dfd, from the third. Those had the same kind of processor, but were not the same machines, so the builds did not take turns. All figures are seconds, from the coordinators' debug logs.

| | `halvard` | `echoing-storm` | `starved-spill` | `twenty-million` |
|---|---|---|---|---|
| Exchanges | 85, 80 | 371, 186 | 435, 395 | 90, 84 |
| Megabytes that reach the leader in them | 293, 43 | 500, 147 | 748, 267 | 970, 191 |
| The mean troupe's work | 0.9, 0.5 | 2.3, 1.7 | 2.4, 2.1 | 5.4, 3.8 |
| Waiting for the slowest troupe | 1.4, 1.2 | 3.8, 2.2 | 5.0, 5.4 | 5.6, 4.2 |
| The network, and the relay's sum | 2.5, 1.4 | 5.3, 2.9 | 10.9, 6.6 | 7.5, 4.1 |
| The leader, between exchanges | 1.2, 1.2 | 1.2, 1.6 | 3.2, 3.7 | 4.8, 4.5 |
| Census, verdicts and seals | 1.4, 1.1 | 1.1, 1.1 | 2.5, 1.0 | 3.7, 3.3 |
| **The wait** | 7.3, 5.3 | 13.6, 9.6 | 23.9, 18.8 | 26.9, 19.8 |
| Target | 2.5 | 5 | 5 | 15 |
| Roofline | 1.2 | 2.9 | 4.0 | 6.5 |

The roofline is the mean worker's time in all rounds, and two round trips of 2 ms for each exchange. But an empty exchange takes 10 to 12 ms, the slowest troupe two to four times the mean, and a coordinator moves about 200 MB a second. The workers, the network and the leader take turns, so a worker computes for only an eighth to a third of the wait. Closing the gap needs them to overlap, with a second cue under way or with troupes that run ahead while they wait. Neither was tried.

Losing the leader and 13 workers added less than the 5 s that are allowed in 15 of 16 runs, against the median without a fault. One of `twenty-million` added 5.7 s. Its leader also worked alone for 0.48, 0.69 and 0.30 s at a stretch, against a limit of 0.5.

At 7a6ffadc, `halvard` at a quarter of its size also gave one process's digests on 1, 8 and 200 local workers. On 8 and 200 it did so too with the leader and every tenth worker killed, and frozen, during the play.

## What each change gained

| Commit | Change | Its own gain |
|---|---|---|
| 31234ead | Sort an answer's points, and Huffman-code their gaps and amounts | 316 to 93 MB for the recorded answers of `halvard`. It costs a worker 33 ns a point, and decoding fell from 17 to 11 |
| 31234ead | A relay sends one sum | Its half of those 93 MB became 12. For the wait, see below |
| 31234ead | Compress large cues and tasks, once | In `starved-spill` each worker gets 6 MB of cues for 28, and a task of 1.4 MB for 3.9. The round of verdicts ends 0.2 s after its slowest worker's time, where that was 1.3 s |
| 869bf1b8 | Do not narrow the window while what is played again costs less than a round trip | `echoing-storm` at a quarter, in one process: 393 to 252 exchanges, for 7% more work. The others hardly change |
| 6aefe3ca | Leave the slowest tenth at most out of later castings | Worked out from the second machines' logs: without the worst twelve, the slowest troupe's time falls by 31 to 43%. On the third it was 2.1, 1.7 and 2.0 s in a first `halvard`, and 1.7, 2.0 and 1.4 in a later one with another seed. So **no gain was shown** there |
| 67d55a71 | Stop waiting for a lost leader's workers once three quarters are back | The successor mostly begins after 0.2 to 0.7 s. It was 1.2, and still is at times |
| 46c853e4 | A crowd leaves a silent coordinator after 1.2 s, not 10 | A frozen leader now costs about as much as a dead one. The old cost was not timed. With 200 workers on four cores and no `--turns`, many leave one that is only busy, and come back |
| faaaf22b | Seat lost troupes on the least loaded workers, and cast anew when many have joined | Not timed. Found by reading: each loss went to the same few workers, and a worker that came late got no seat |
| 3c435038 | Sort a relay's series on all threads | Its sums for `halvard` took 0.2 to 0.7 s. They had taken 0.7 to 0.8, but on slower machines |

## What did not help

The second machines had older processors, and each of these rows is one pass.

| On the second machines | `halvard`, two seeds | `echoing-storm` | `starved-spill` |
|---|---|---|---|
| Windows of up to 6 days, two coordinators | 8.8, 6.3 | 19.6 | 28.4 |
| Up to 48 days, and not narrowed while flips are free | 14.7, 10.2 | 17.0 | Given up at 35 |
| Up to 97 days, likewise | 13.8, 12.3 | 19.9 | Given up at 30 |
| One coordinator | 8.3, 7.3 | 16.4 | Not run |
| Four, of which one had 84 of the workers | 8.5, 7.1 | 19.5 | Not run |

- **Wide windows** halved `halvard`'s exchanges, but its leader then worked alone for 4 to 8 s in place of 1.4 to 2.3. In one run a relay sorted for 2.6 s, and all its troupes were taken for lost.
- **Passing answers on unsummed** took turns with the sum on the third machines. It gave 4.7, 4.9 and 4.7 s for `halvard`, 9.2, 10.4 and 8.5 for `echoing-storm`, 15.2, 26.8 and 16.3 for `starved-spill`, and 17.6, 20.5 and 16.2 for `twenty-million`. So with one relay, the sum costs 4 to 15% by the medians. It stays, because without it the leader of 20 million held 4.0 GiB for 3.1 and worked alone for up to 0.9 s, and because nine relays would send it everything. A relay could sum only when it has several peers.
- **Shares cut by each worker's earlier speed** would have taken the slowest of a round from 2.3 times the mean to 2.1, by the first machines' logs. Not built.
- **Moving a slow worker's troupe** costs its takers a further troupe each, or everybody a new casting. By estimate that eats most of the gain in a play of under 20 s. Not built.
- **Collecting garbage at eleven times the live heap** gained nothing: `halvard` took 9.5, 9.6 and 6.6 s, against 7.3, 8.1 and 6.9.

## What is left

- Each lossy resolver's tries have a weight of their own, which the code for points cannot shorten. Rounding it up to a 256th of a query should cut the bytes of `echoing-storm` and `starved-spill`, but changes the records.
- Workers that start before one of the coordinators crowd at the others, and move only between rehearsals. A coordinator that has just come back may lead with no workers of its own.
- `halvard` at a quarter took 128 core-seconds on 128 local workers, and under 40 in one process. No single cause had over an eighth of the profile. That fixed cost will decide the wait on 1,000.
- At 2386164d, `daily-restarts` took 16.9 s, and `nightly-5m` had sealed three of six phases after 60 s. Their censuses sent the leader up to 55 MB at once, and it then worked alone for 0.3 s. Neither was run again.
