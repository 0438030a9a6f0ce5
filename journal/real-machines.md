# The second model on real machines

The two-pass engine had only run as processes on one machine. Does it hold on 200 and 1,000? The runs of [the third model](#the-third-model-on-real-machines) follow, and then [what was done about its fixed costs](#fewer-bytes-and-smaller-fixed-costs).

Its answers held, after two fixes. Its speed held only in part. The recurring storm takes 2.5 s, but **20 million take longer than with 33345c2**: 1.6 times as long on 200 workers, and twice as long on 976.

## Method

The machines are virtual, with 4 GiB a core. The one that was looked at had an AMD EPYC (family 26). Each worker and each of five replicas has one core, and each of ten coordinators has four. Traffic goes through tunnels that use those cores, with a round trip of 2 ms. Processors may differ by a factor of two between machines.

Both releases run on the same machines, as two clusters of processes, and take turns with the same seed. A wait is the whole of `rollcall rehearse`, on the files that `go run ./bench/write` makes. Every run is listed, in order and in seconds.

## Waits

| Case | Commit | Measured | 33345c2 | Target | Result |
|---|---|---|---|---|---|
| `halvard` on 200 workers | dceda17 | 1.13, 1.01, 0.98 | 0.92, 1.21, 0.85 | | |
| `twenty-million` on 200 | dceda17 | 3.62, 3.55, 3.65 | 2.53, 2.29, 2.17 | | **Slower** |
| `twenty-million` on 4, once | 8cfdb4f | 64.4 | 59.6 | 70% efficiency on 200 | **Missed**: 21% at 8cfdb4f, and 36% with dceda17's wait on 200. 33345c2 has 45 to 52% |
| `halvard` on 976 | dceda17 | 0.85, 0.85, 0.99 | 1.72, 0.84, 1.19 | Twice as fast, and faster than on 200 | **Missed** the first, met the second |
| `twenty-million` on 976 | dceda17 | 4.01, 3.20, 4.14 | 1.89, 1.79, 2.18 | The same | **Missed** both |
| The same, losing 98 workers and the leading coordinator, once | dceda17 | 4.08 | Not run | The same digests | Met |
| `recurring` on 200 | dceda17 | 2.42, 2.50, 2.44 | Given up at 60, twice | | |
| `recurring`, with 80 ms between halves of the workers | 8cfdb4f | 3.21, 3.33, 2.60, against 2.70, 2.74, 3.17 | Not run | | |
| `halvard`, the same | 8cfdb4f | 0.95, 1.09, 1.03, against 1.15, 0.95, 0.96 | 1.56, 1.60, 1.65, against 1.01, 1.26, 0.78 | 0.4 s extra | Met |
| `twenty-million` on 200, with a fault about every 6 s | 8cfdb4f | 9.98, 13.76, 4.06, 38.97, against 6.33, 6.10, 5.30 | 7.43, 3.37, 9.35, 2.66, against 2.66, 2.75, 2.31 | Twice the wait | **Missed** in two of four |

- There were 1,000 machines in all, of which 976 were workers. The coordinator was killed 1.1 s into that run, and the workers lost power 0.8 s later.
- The repeated faults lasted 3 s each: nine of the 13 hit a coordinator, by a power cut or a partition, and the rest cut a worker's power. They ended 22 s into the slowest run, so the last run of 33345c2 met none. This row was not repeated after the census was made cheaper.
- The five runs with faults, and the first of each size on 976 workers, had the digests of embedded mode. The others were not compared.
- The four workers had three replicas and two coordinators on one machine. A first run of 33345c2 there was given up at 156 s: its workers fell silent, probably for lack of memory beside the other release's idle ones. It was repeated without those.

## Where 20 million lose their time

The census lists each series of fetches that may be in step with others. That is about 6 million at this size, or 60 MB encoded, and all go through the leader. Most are loners that the solver drops, but no worker can know which.

| Commit | Design | `twenty-million` on 200 | `halvard` on 200 | A coordinator's peak |
|---|---|---|---|---|
| eb7d7c6 | Decode every part, then merge in pairs | 10.92, 9.15, 5.76 (33345c2: 3.20, 2.35, 2.40) | 2.30, 1.55, 1.62 (1.06, 0.87, 0.84) | 2.2 GB (0.2) |
| 8cfdb4f | The same | 6.33, 6.10, 5.30 | 1.15, 0.95, 0.96 | |
| 48acbb1 | Merge each part as it is decoded | 7.68, 6.77, 4.37 | 1.11, 0.96, 1.12 | 1.4 GB |
| dceda17 | Also leave the series encoded until they are solved (9d049c4) | 3.62, 3.55, 3.65 | 1.13, 1.01, 0.98 | Not measured |

The third row was timed just before that change was rebased, and two of the ten coordinators had failed to start. It saved memory and no time. In the first and third rows a leader was replaced without any fault, and the census was taken again. Its peers had found it silent while it merged. `recurring` took 2.51, 3.06 and 2.53 s at eb7d7c6.

What is left is serial. On 976 workers the census took 0.7 s and the verdicts 0.9 s, with 1.3 s between them on the leader. More machines cannot shorten that.

## Skipping against single steps

`TestSkippingChangesNothing` ran in batches, each of which stops at its first mismatch.

| Commit | Seeds | Mismatches |
|---|---|---|
| dfb7cd7, on one machine | 100,000 from 1,000,000 | 3 of 20 batches. Those seeds pass at 9668caf |
| 9668caf | 450,000 from 1,100,000 | 96 of 180 batches. Those seeds pass at eb7d7c6 |
| 8cfdb4f | A million from 3,000,000 | One, 3881887, fixed in 088d8e1 |
| 48acbb1 | A million from 5,000,000 | None |
| dceda17 | A million from 7,000,000 | None |

## The fault check, with power cuts

`TestOutside` ran against five replicas, two coordinators and 20 workers, while `halvard` was rehearsed again and again. Power cuts dropped unsynced writes on single machines, on all replicas, and on all 27 at once. There were also freezes, partitions and a wiped replica.

| Commit | Load | Calls | Violations | Rehearsals with the digests of embedded mode |
|---|---|---|---|---|
| 9668caf | 300 s | 57,983 | **One** | 118 of 118 |
| 48acbb1 | 150 s | 30,410 | None | 62 of 62 |

The violation was a step that was refused because its forecast's name was taken by a branch from another step. The checker read that refusal as a journal that had lost an entry. Since 0af720f the name includes the step. The check was not repeated at dceda17.

## The third model on real machines

Does a rehearsal gain from more machines, now that the census is small? It gains more than before, and less than was asked. **20 million take 3 s on 200 workers, where 76e6ec1 takes 8 s**, and a lost leader costs little. But the efficiency against four workers is 37%, and a quarter of the unseen random cases take over 10 s.

### Method

The machines are of the same kind as above, with a least round trip of 3 ms. They were slower that day, and their speed drifted: the same 200 were a quarter quicker half an hour later. So compare only runs that were made together. A thousand machines could not be had, so the largest cluster had 687 workers, on 701 machines in all. Of the 200 workers, 192 had a one-core machine each, and eight shared one of eight cores. One of the ten coordinators shared the client's machine. The four workers had machines of their own, with three replicas and two coordinators.

Both releases ran on the same machines, in turn, with the same seeds. The new one is e71a9d3, built without its profile and logging at the debug level. The load check is on.

### Waits

| Case | e71a9d3 | 76e6ec1 | Target | Result |
|---|---|---|---|---|
| `halvard` on 200, with its load confirmed | 1.86, 1.44, 1.53 | 1.99, 1.50, 1.88 | | |
| `nightly` on 200 | 1.59, 2.17, 1.73 | Not run | | |
| `twenty-million` on 200 | 3.52, 2.80, 2.95 | 7.96, 6.84, 7.92 | | 2.7 times as fast |
| The same on 4 | 54.1, 62.3, 46.4 | 83.9, 87.1, 84.9 | 70% efficiency on 200 | **Missed**: 37% by the medians, against 21% |
| `twenty-million` on 687 | 1.58, 1.47, 1.46 | 4.50, 4.14, 5.17 | On 1,000, three times as fast | Met on 687, just: 3.1 times by the medians |
| The same on 200 again, a minute later | 2.25, 2.15, 2.25 | 5.11, 5.60, 5.26 | 1,000 twice as fast as 200 | **Missed** on 687: 1.5 times, against 1.2 |
| `halvard` on 687 | 0.85, 0.94, 0.79 | 1.11, 1.17, 1.16 | | |
| Results that reach the leader for 20 million on 200 | Census 7.0, 7.4, 7.3 MB, and verdicts 41, 43, 44 MB | Not measured | 6 MB | **Missed** |
| The same rehearsal, with its leader killed three times | 3.76, 3.49, 3.38 | 12.18, 11.57, 12.76 | 3 s more | Met: 0.5 s more by the medians, against 4.3 |
| The same, with a fault about every 6 s | 3.38, 2.57, 3.09, 3.94, 4.26, 4.89, 3.82, 2.57, 2.69, 3.94, 5.51, 3.73 | 7.61, 6.23, 6.87, 7.23 | Twice the wait | Met, narrowly: 1.9 times the median |
| `random-21` to `-70` on 200, once each | Median 2.92, and 38 within 10 s | Median 7.7, and 29 within 10 s | Median 3 s, and 45 in 10 s | Met the first, **missed** the second |
| Leaders replaced without a fault | None in those 50, or in the other runs without faults | | None | Met |

- Each leader was killed 0.7 s after its claim, or 1.8 s for 76e6ec1, and started again a second later. No successor took the census again. The target was set for a rehearsal of 16 s, and these are shorter.
- The twelve repeated faults lasted about 3 s each. They were six power cuts and two partitions of a coordinator, three partitions of a replica, and one power cut of a worker.
- On 4 and on 200 workers, each seed of `twenty-million` gave the same digests. Five runs were repeated on one machine with the same digests: `halvard`, `nightly`, one of 20 million in peace, one with its leaders killed, and the slowest under repeated faults.
- A leader that was held to one core of a busy machine kept its run in seven of seven rehearsals, of which the longest solve took 7 s.

The random cases took these times, in order from 21. A dash is a run that was stopped, at 30 s for e71a9d3 and at 10 s for 76e6ec1. The two releases ran one after the other here, and not in turn. Idle machines were being added during the last 18 runs of 76e6ec1.

| Release | Seconds |
|---|---|
| e71a9d3 | 15.4, 1.7, 1.0, 1.8, 1.6, 1.5, 2.4, –, 0.8, 3.7, 2.6, 16.5, 5.1, –, 1.4, 1.6, –, 2.4, 8.8, 5.6, 13.9, 1.6, 1.4, 1.4, 10.0, 2.2, 4.9, 2.1, 4.3, 21.2, 4.5, 1.6, –, 1.3, 1.7, 3.2, 2.0, –, 2.3, 6.9, 13.9, 2.1, 4.5, 2.3, 19.3, 3.8, –, 2.1, 5.3, 1.0 |
| 76e6ec1 | –, 4.6, 2.4, 5.7, 2.2, 4.9, 3.8, –, 1.3, –, 5.3, –, –, –, –, 2.0, –, 2.2, –, 8.1, –, 3.5, 1.5, 2.6, –, –, –, 3.1, –, –, 3.1, 1.9, –, 2.2, 2.5, 3.9, 5.0, –, 2.7, 9.8, –, 2.8, 7.7, 9.6, –, 7.8, –, –, 6.2, 4.7 |

Of the twelve that took over 10 s, three were held up by the solver: 28 for 21 s, and 34 and 53 for over 29 s. The solver's median was 0.38 s. In the others the verdicts took longest, and up to 233 MB of them reached the leader.

### Where 20 million spend 2.8 s on 200 workers

| Part | Seconds |
|---|---|
| The command starts and saves its inputs, and a coordinator claims the run | 0.20 |
| The census, with its merging | 0.23 |
| Solving | 0.13 |
| The verdicts, on the workers: 280 core-seconds | 1.50 |
| Merging them, and sending 43 MB to the leader | 0.26 |
| Checking the load, and completing the reports | 0.26 |
| Sealing, and printing the report | 0.22 |

Only the two rounds shrink with more workers: on 687 they took 0.95 s of 1.47. For 70% efficiency the whole wait would have to be 1.5 s, which the verdicts alone take. They cost about a third more on 200 workers than on four. One cause is that each worker plays the histories of the shared caches for itself: that was 31% of a profile of one worker's part in a thousand.

### Designs

The processor times are from one machine, for the results of 20 million cut 200 ways.

| Commit | Design | Effect |
|---|---|---|
| d4b0d92 | Merge each result as it comes. Ask a busy worker for shards without waiting for its heartbeat. Send a task once on each link. Compare double answers outside the lock that heartbeats need | With the next row, the leader ends its merging 3 to 18 ms after the last result. The parts were not timed singly |
| 720c8c5 | Keep a tally's pages encoded through every merge, and sum each once | Ten relays take 0.68 core-seconds, not 2.86, and the leader 0.08, not 0.77. About 0.1 of that moves to completing the reports |
| b86e330, 2b6cc88 | Send the solved shares to every peer, and to one that comes back. Check the load while the reports are completed | A successor begins with the verdicts |
| c15e363 | Count an orphaned computation's 3 s from its latest loss, and end a first truce when the successor's link breaks | `halvard` on five workers with three leaders killed took 8.2 s before, once, and 4.7 to 5.9 s after, against 5.2 s in peace |

| Not built | Why |
|---|---|
| Compressing results | Nearly all the bytes are the tallies' changes by minute. The fastest level of zstd saved 36 to 74% in eight cases, at about 150 MB/s, which is no quicker than sending them |
| Having each coordinator complete some phases and check some sites | It is the only way seen to bring the leader near 6 MB. It needs a further round with its own recovery, and could save at most the 0.5 s that merging and checking take. It matters more for the random cases |
| Digests that workers can add up | The hashes of the blocks are 2.2 MB of the 43, and the digest's form is released |
| Deleting [the turns of a crowd](crowded-workers.md) | The fault test of 1,000 workers runs them all on one machine |

### What went wrong, and what is left

- The solved shares first went only to the peers that were up. In the first trial with real processes, a killed leader came back, led again, and took the census anew.
- The timer that ends an orphaned computation was started at its first loss, and ended it 0.3 s after its third. That repeated 14 core-seconds of 20. No test had lost more than one leader.
- A relay still gives no shards back. When one of its two workers died, the other did both shares while three workers elsewhere were idle, and 5 s became 8.
- The two slowest runs under repeated faults followed the healing of a coordinator's partition. In one, that coordinator claimed a run before it had heard its peers. In the other, the workers were still computing the previous run's verdicts. Neither was fixed.
- While the solver works, the estimate takes the verdicts to be nine times the census. In one heavy case it therefore said 13 s when 57 were left. It was right to within a half from the next line on.

The machines cost 438 core-hours, of which 133 were charged for four starts that were refused. For that reason the designs were tried only on one machine before these runs.

## Fewer bytes and smaller fixed costs

Two things kept 20 million from gaining more on 200 workers: 50 MB went to the leader, and much of the wait did not shrink with more machines.

### What the bytes are

These are the megabytes of `twenty-million` at 4024f06, when its shards are cut 200 ways, ten ways, and not at all. The leader gets the first kind from its own 20 workers, and the second from each of nine peers.

| Part | One worker's | One coordinator's | All merged |
|---|---|---|---|
| The census | 0.053 | 0.66 | 3.2 |
| The tallies' changes by minute | 0.39 | 3.3 | 10.1 |
| The count of what was served | 0.014 | 0.19 | 1.3 |
| The hashes of the blocks | 0.011 | 0.22 | 2.2 |

Merging shrinks the tallies little, since two years have a million minutes, and in most of them somebody starts or stops failing. The limits and the curve need each minute exactly. So even a leader that got one merged total would get 17 MB.

### Designs

Processor times are from one busy machine.

| Commit | Design | Effect |
|---|---|---|
| f440644 | Pack a tally's page as a list for each cause. One resolver's start or end takes two bytes, if it has as many users as the last | One coordinator's tallies take 1.67 MB, not 3.26. zstd had made 1.87 of the old form, and makes nothing of the new |
| b7c43ae | Compress counts of load | One coordinator's census takes 0.34 MB, not 0.66 |
| 3744682 | Let a shared cache that asks one root site skip from one signing to the next, and enter the sets that it got by arithmetic | The caches' histories were 29% of one worker's part in 200, and then 14%. They are 20% since other resolvers became cheaper |
| d786c24 | Judge first, and count the other candidates of opaque resolvers only in phases that are a go | For `halvard`, which has three candidates and no limits, the check follows 10 lanes and not 30 |
| 197811b | Work out where each flood goes once for all stretches whose sites serve alike | That step fell from 25% to 14% of the leader's work on a few random cases |
| 7bce6dd | A coordinator that hears neither the journal nor any of several peers claims nothing, and afterwards listens for as long as it was away | It no longer deposes a leader that is well. The claim that did so had been made *during* the partition, and had waited in a connection. The first fix only waited after the healing, and its test showed that |
| 9afd626 | Such a coordinator gives its peers no work until it has heard the journal | The first peer to come back no longer gets a whole round of a run that is over |
| 565d357 | Tell of the check's progress | The fraction moves until the reports are sealed |

| Not built | Why |
|---|---|
| Sending bounds for each hour, and asking for the minutes only where they are in doubt | The curve shows the worst minute in each of 48 parts of a phase. Where failures are steady, every hour might hold that one, and the sum of 200 workers' bounds is far looser than the noise of the total |
| Having each coordinator complete some phases | By the table above, the leader would still get 8 MB, more than half of it from its own workers. One phase holds a quarter of the changes at 20 million, and about 70 to 80% in the two random cases that were looked at, so the busiest coordinator would gain little. It would save about 0.1 s, for a further round with its own recovery |
| Letting relays give shards back | In the logs of eight heavy random cases, the slowest group ended 8 to 18% after the mean in seven, and 63% after it in one. But a worker has five shards there, so when the first group is idle, most of what the others have left is begun |
| Sending the caches' histories to the workers | Each worker needs about a quarter of the 20,000, and cannot know which before it draws its resolvers. Reading one would cost much of the 35 µs that playing it does |
| Collecting garbage at five times the live heap | A fifth less processor time on the leader of `halvard`, but that is where memory is shortest |

### What could be measured

**None of these designs has run on separate machines.** Three requests for machines, of 57, 221 and 21, were refused, and were charged 100 core-hours. So the waits on 200 workers and more, and their efficiency, are still those of e71a9d3 above, which missed their targets. Resolvers have become cheaper since, which shortens the wait on four workers more than that on 200, so there is no reason to think that 70% is met.

The figures below are from one machine of 32 cores, with a load of 70 or more from other work. They compare af188dc, built with its profile and logging at the debug level, with 76e6ec1. The releases took turns on `twenty-million` with seeds 1 to 3, each time on new processes, with five replicas and workers of one thread.

| Case | af188dc | 76e6ec1 | Target | Result |
|---|---|---|---|---|
| All that the leader read, with 200 workers and ten coordinators | 33, 30, 31 MB | 151, 143, 143 MB | 6 MB | **Missed** |
| Of that, the census | 4.1, 4.1, 4.0 MB | | | It was 7 at e71a9d3 |
| And the verdicts | 27, 25, 26 MB | | | They were 43 |
| Those 200 workers' processor time | 187, 171, 171 s | 391, 401, 356 s | | |
| The wait with six workers and three coordinators | 20.3, 21.1, 18.0 s | 55.2, 51.2, 55.3 s | | |
| The same, with the leader killed three times | 23.7, 19.7, 19.1 s | 51.9, 57.9, 57.8 s | 3 s more | Met in two. **Missed** in the first, with 3.4 s more |
| The same, with a fault every 6 s | 20.4, 21.3, 19.0 s | 58.8, 52.4, 54.7 s | Twice the wait | Met: 1.06 times at most |
| Leaders replaced without a fault | None in six runs | None in six | None | Met |

- The leaders were killed a quarter of the usual wait apart, and started again a second later. No successor of af188dc took the census again. Equal runs differ by several seconds on that machine, which is as much as the target allows.
- The repeated faults were crashes and freezes of a random node, of 3 s each. No link was cut. They cost less against a wait of 20 s than they would against one of 2 s on 200 workers.
- In each release, every run of a seed had the same digests.
- Workers hand in what they have every 2 s, and the verdicts of the 200 took over 10 s here. So they sent more results than on machines of their own, and somewhat more bytes.

The serial step of `random-201` to `-250` was timed once each, in one process of four threads, from the merged census to the verdicts' task. Its median was 0.38 s against a target of 0.3, and 12 took over the 2 s that were allowed. Two were given up at 20 s, and are dashes below. The busy machine does not explain that miss, since each of the eight slowest used over 11 core-seconds. Their whole wait on 200 workers was not measured.

| From 201 on | Seconds |
|---|---|
| Waited | 0.11, 0.27, 2.18, 0.27, 7.77, 0.13, 4.37, 1.57, 0.67, 0.38, 0.25, 10.37, 1.12, 0.24, 0.33, 8.48, –, 0.07, 0.66, 2.72, 0.11, 0.83, 0.31, 10.20, 0.18, 0.38, 0.25, –, 0.09, 0.28, 7.17, 0.48, 0.76, 3.49, 0.08, 0.20, 0.30, 0.07, 0.14, 0.31, 0.86, 0.66, 0.72, 0.08, 0.26, 0.04, 0.07, 0.40, 8.37, 0.77 |
| Processor time | 0.17, 0.57, 6.36, 0.71, 15.08, 0.35, 12.44, 4.21, 1.57, 0.83, 0.61, 11.37, 3.08, 0.47, 1.03, 19.77, –, 0.13, 1.07, 6.96, 0.17, 2.38, 0.36, 35.61, 0.47, 0.51, 0.42, –, 0.17, 0.42, 23.60, 1.29, 1.11, 7.52, 0.15, 0.29, 0.78, 0.09, 0.29, 0.62, 1.91, 1.78, 0.91, 0.17, 0.40, 0.08, 0.13, 0.94, 21.97, 1.85 |
