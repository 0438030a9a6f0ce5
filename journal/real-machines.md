# The second model on real machines

The two-pass engine had only run as processes on one machine. Does it hold on 200 and 1,000?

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
