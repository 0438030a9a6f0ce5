# Which promises a recorded history has checked, at the end

The numbers P1 to P151 are those of [the first check](promises-of-model-7.md). This one was made by somebody who wrote none of the system, with new scripts, on real processes. **The histories ran on f9e0fc52, and the power cuts on c664b0f5.** No history showed a lost write, a fork, a stale read, a wrong report or an irreversible step that passed wrongly. But **two of the 22 parts did not pass**:

- In one run of G, three dry runs of a step raced a write and fitted no single state. Two were refused for "another seal", although they named none: the command fetches the seal, and the write came just after. That breaks P43. The third passed, rightly for the earlier state, but listed the objection that came with the write. Nothing was saved. Neither is fixed, and [the guarantees](../docs/reference/guarantees.md#steps-and-reports) now say both.
- `TestDistantReplicas` had no step acknowledged at 600 ms, with about 150 busy processes on 32 cores. It passed on the same seed when it was run again at about 110. Neither record had a violation.

## The histories

The faults are kills, freezes, cuts in one or both directions, the loss of all nodes at once, and old or empty disks. P, G, F and U also flip bits in the files of workers and coordinators. In P, G and F, each answer must equal that of a calm run, in a state that the run had during the call. While reports are pending it may lack them, but nothing that it has may differ.

| | Size | Inputs | Doctored records rejected |
|---|---|---|---|
| J | 4 runs; 4,341 calls, 317 acknowledged writes, 127 faults, 8 tries at a change of members | HTTP writes, late copies, withdrawals and deletions. One run has five replicas at 80 ms, and only 17 writes. One has no faults. | 32 of 32 |
| P | 2 runs; 18 states of 6 storms, 49 faults; 1,441 answers of `owners` and `diff`, 295 reports, 88 exports, 4 sweeps | Three plays at once, some with further lotteries. A checkpoint moves, and a site arrives. One run is at 120 ms. | 18 of 18 |
| G | 2 runs; 6 real rollovers, 63 writes, 50 faults; 162 previews, 119 reports, 88 refusals | Dry runs race amendments, saved logs and steps. One run is at 150 ms. | 19 of 19 |
| R | 4 real rollovers; 60 saved writes, 9 faults, none of a replica's disk | Updates, additions, retractions, approvals and steps race. | Not tried |
| F | 3 searches, 32 faults | `remedy` of 202,000 resolvers, `size`, and `sweep --draws` | 15 of 15 |
| L | 2 runs; 26 restarts of a follower, 371 acknowledged writes | Three near replicas, and five at 200 ms | 14 of 14 |
| U | 2 upgrades from 2c2f673d; 190 acknowledged writes, 96 tries at a closed gate, 14 runs carried over, 50 faults | Storms and sweeps go on. Clients of both releases try the gate. One run has five replicas at 60 ms. | 18 of 18 |
| O | 468 comparisons, and `test/stored` | Each of the six releases writes a folder, a cluster's disks, backups and exports. All open, restore and carry over. | 4 of 4 |
| Q | 13 tries, without faults | Sentences of the page of guarantees | 1 of 1 |
| T | 19 of the fault test's tests, from seed 1073300; 18,735 calls | Schedules, plays, conductors, sweeps, approvals, the console, members, recovery, distance and an upgrade | Its own 27 tests |

A build that counts its statements showed that P does follow trails and share answers, and that F does poll. F never weighed other seeds by their room.

## The promises

| Promise | By |
|---|---|
| `amend --dry-run` saves nothing, is refused as the amendment would be, and says what that then does | G |
| A site that arrives leaves the earlier phases' digests, and the later ones are a fresh run's | P, and G for the gate |
| A moved date, which follows trails, gives a fresh run's reports | P |
| Eight readers who ask `owners` or `diff` at once get the calm answer, and never that of a state before an acknowledged amendment | P |
| `remedy` with polls writes the calm options, and each is a `go` on the run's seed | F |
| `POST /v1/sweeps` answers as the command does | P |
| A follower that restarts costs no election, with its own, an old or an empty disk | L |
| P1 | The power cuts, as far as emptying some disks shows it |
| P2-P7, P10, P12, P14, P16, P17, P19, P22, P36, P37, P41-P44, P64, P71, P73, P113, P131, P134 | J, L, U, T. P43 is broken by those dry runs, and by [its known issue](bugs/write-refused-with-a-colleagues.md). |
| P9, P11, P31, P35, P38, P81, P82, P85, P86, P92, P104, P105, P146 | G, R, T |
| P24-P30, P90, P100, P101 | P, F, T. P100 only on the run's own seed. |
| P45-P51 | All with faults |
| P8, P13, P15, P18, P33, P40, P62, P79, P129, P133, P135-P137 | T |
| P67-P70, P138 | U, O, T |
| **In part:** P21, for workers and coordinators; one sentence each of P23, P59, P61, P65 and P75 | P, Q |
| **None:** P20, P32, P34, P39, P52-P58, P60, P63, P66, P72, P74, P76-P78, P80, P83, P84, P87-P89, P91, P93-P99, P102, P103, P106-P112, P114-P128, P130, P132, P139-P145, P147-P151 | Most concern the model, importers, memory or scale, and have tests of their own. |

Nor did a history have more than four workers or 202,000 resolvers, a full disk, a wrong clock, or a search that was stopped early.

## Power cuts

One machine cannot drop an unsynced write, so no history had asked this: **is every acknowledged write still there after one, most or all replicas lose power at once, also at 200 ms, with slow disks, and if a minority then comes back empty?** A build that never syncs ran beside the real one. If that had lost nothing, the power cuts would have shown nothing.

Five virtual machines held a cluster of five replicas and others of three. Six clients of each kept adding resolvers to real rollovers. A cut counts below only if writes were acknowledged in the three seconds before it.

| Replicas | Cuts of one, most, all | Of those, with empty disks afterwards | Acknowledged writes, on five and on three | Lost |
|---|---|--:|---|--:|
| Near | 2, 2, 4 | 3 | 1,178 and 1,192 | 0 |
| The same, never syncing | | | 2,350 on three | 2,350 |
| At 200 ms, with one disk of 150 operations a second; then near, all with 400 | 1, 1, 2; then 0, 0, 3 | 3 | 751 and 756 | 0 |

No read was stale, all replicas ended alike, and backups and exports verified. `TestOutside` met the first run's cuts, and had no violation in 38,377 calls.

**The first run's slow part showed almost nothing.** Four journals shared a disk of 30 operations a second, and later disks of 200, and none served again until the limits were lifted. A replica then took over 20 s to start, and the next cut came first. It checks its file page by page in the order of its tree, and a power cut leaves nothing cached. That cause was only read from the code. Reading the file through once beforehand should cure it, and was not tried. The second run had two new journals and quicker disks.

## What the earlier passes found

They ran at 7179900c and 5974cd07. Their histories showed no lost write and no wrong answer.

- A reworded sentence changed the `reason` in a stored report of 2c2f673d, which `test/stored` refused. The old words are back.
- **With up to 630 busy processes on 32 cores, 8 and 10 fault tests failed**, each for an answer or a step that did not come in time. The first eight passed on the same seed and build at a load of about 150. The ten were not run again on theirs.
- A frozen replica once ended with exit 0, as six nodes had in the first check. The kernel hangs up on a stopped process when the shell that started its group ends. A test program showed that, and the times agree.
- At first the checkers refused right answers: the times and hashes of amendments, a `diff` or story that says which phases still lack a report, a gate that waits for one, a run that is not yet registered, a write to a run of the earlier model, and the unsigned exports of 33345c2. Each is now allowed, and the waits only while a write is under way.

## Properties of the verdicts

The manual's figures for these were of earlier releases, so they were run again, at 9cf6fed8 and on far fewer cases. [Those of model 5](runs-of-model-5.md#checks) and [of model 6](checks-of-model-6.md) remain the larger ones. Two of 300 cases of less evidence complained. 741000134 was [a false `validates`](bugs/later-look-hid-a-helpers-restart-of-a-hold-down.md), and the whole life of 741000269 is [needlessly `unknown`](withheld-lives.md). So such complaints are not all the generator's.
