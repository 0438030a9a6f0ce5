# Which promises a recorded history has checked, with crews and distant replicas

The numbers P1 to P151 are those of the promises of 2c2f673d. This is the first check since plays moved to the workers. It ran on real processes on loopback, on eight busy cores, and by somebody who wrote none of the system. It began at f1ebecfa. Those histories marked * ran on 69dd20a4 with the two fixes for wrong answers below. **It is not the check of a final commit**, and has to be repeated after the round's last fix.

No history showed a lost write, a stale read, a wrong digest, an open gate or a revoked key that was believed. But the logs and a reading of the code showed three bugs, of which two can give a wrong report. Only tests have shown those two reports.

| Bug | Breaks |
|---|---|
| [A play that was begun again could pass for one that had been heard](bugs/a-play-begun-again-passed-for-heard.md) | P26, P88. Its caught panic, on real processes, broke P49. |
| [A late copy of a cue could bring a lost troupe back](bugs/a-late-cue-cast-a-lost-troupe.md) | P26, P87 |
| [A play that was being stopped lost its order](bugs/a-stopped-play-lost-its-order.md) | Nothing, but for a false warning |

## The histories

Unless a row says otherwise, the faults are kills, freezes, cuts in one or both directions, the loss of all nodes at once, and old or empty disks. G, P, F and U also flip bits in the files of workers and coordinators.

| | Size | Inputs |
|---|---|---|
| J | 3 runs, one*; 5,894 calls, 291 acknowledged writes, 171 faults, 22 tries at a change of members | HTTP writes, late copies, withdrawals and deletions, on 3 and 5 replicas. One run at 120 ms. |
| S* | 2 runs at 150 ms; 1,786 reads, 110 acknowledged writes, 27 revocations, 36 faults of replicas | Commands read beside one replica, while others take the writes. Guests keep calling on open connections. |
| G | 18 real rollovers at 0, 120 and 300 ms; 836 reports and dry runs, 9 saved revocations, 55 faults | Saved logs race updates, readers and a step without a reason. Each answer must fit a state of a calm replay that the record had during the call. |
| R | 8 real rollovers; 155 saved writes, 17 faults, none of a replica's disk | Updates, additions, retractions, approvals and steps race. |
| P | 9 runs, five*; 269 reports, 91 exports, 148 runs of sweeps, 251 faults | Storms of at most 220,000 resolvers on 2 to 13 workers, mostly with further lotteries. Amendments, abandoned siblings and sweeps share legs. One run has workers of 64 MiB, and one replicas at 100 ms. Two have the same inputs in a sweep and in cancelled rehearsals. |
| C | 16 random storms with 58 faults; 143 runs of eight clients with 20 faults | Mostly faults of workers and coordinators. One play ended at its budget. |
| F* | 2 runs; 10 searches, 49 faults | `size`, `remedy` and `sweep --draws`, each twice |
| K* | 40 cases | A storm and a sweep, under cuts and freezes that never end. They leave one coordinator, one worker and the journal in touch. |
| U* | 2 upgrades from 2c2f673d; 400 tries at a closed gate, 67 acknowledged writes, 42 faults | Clients of both releases step, update and sweep. One gate is closed only by the review of saved logs. |
| T | The fault test, on new seeds | `Upgrade` and its three siblings with 2c2f673d. With *: `Schedules`, `Contests`, `Books`, `Facts`, `Approvals`, `Storms`, `Sweeps`, `WideSweeps`, `Conductors`, `DistantReplicas`, `Transfers`, `Recovery`, `Budgets`, `AnEarlyNoGo`, `PlayAll`, and two tests of revoked keys. |

J's checker rejected all 32 doctored records, and G's one whose states were shifted. Those of S, R, P, C, F, K and U were tried on none.

## What is new in the manual

| Promise | Source | By | Result |
|---|---|---|---|
| A command sees all that was saved before it began, with one confirmed read. A distant follower's own poll gives no stale read. | replica notes | S, G, J | Held |
| Streamed messages and writes beside Raft's loop lose nothing. | replication | J, S, T | Held under kills. No unsynced write was dropped, so this does not test point 19. |
| Replicas may be about a second apart. | replication | T | Held up to 600 ms |
| A revoked key is shut out of sessions too. | replica notes | S, T | Held: none of 5,307 later calls got 200. |
| No loss, move or change of a troupe, conductor or leader changes a play. | architecture | P, C, K, T | **Broken** by the first two bugs. Held in the histories. |
| A leg from a shelf, an early lottery and lotteries side by side change no byte. | architecture | P | Held, also with old and damaged shelves |
| A whole run gives the same reports, and survives its worker and a recall. | architecture | P, K, U, T | Held, apart from the panic. Where a rehearsal had the same inputs, whole runs gave up 24 times and were spread, which cost only time. |
| The gate's sealed review is that of a fresh comparison, for that state only. | gate; architecture | G, U | Held |
| Until the review is made, the report has no seal, and no reason opens the gate. | gate | U | Held, twice: exit 4 without coordinators, and saved with them |
| Readers who share an answer get that of a calm run. | api | P | Held for `owners`, asked twice in turn. Neither `diff` nor readers at once were tried. |
| `size` and `remedy` give the calm answer within their budget. | help | F | Held. No search was stopped early. |

## The earlier promises

| Promises | By | Result |
|---|---|---|
| P2-P7, P12-P14, P16-P19, P40-P44, P73, P113 | J, S, T | Held |
| P8-P11, P31, P81, P82, P92, P104, P105 | R, T | Held |
| P24, P25, P27-P30, P45, P90, P101 | P, C, F, K, T | Held |
| P26, P87, P88 | P, C, T | See the bugs. No history compared a play with the reference scheduler. |
| P35-P38, P85, P86 | G, R, U, T | Held |
| P46-P48, P49 | All | Held, apart from the panic |
| P51, P52, P54, P76 | P, K, T | Held. K's slowest command took 23 s. |
| P74 | P | Held in 64 MiB, where two storms took 85 and 106 s after the faults had ended |
| P62, P79 | S, T | Held |
| P22, P63, P64; changes of members and recovery | J, T | Held: backups and exports verify, and lost steps are named. |
| The upgrade | U, T | Held. The new client's updates are refused until the cluster is upgraded, and the old one's afterwards. |
| **None:** P1, P15, P20, P21 for replicas, P23, P32-P34, P39, P50, P53, P55-P61, P65, P66, P75, P77, P78, P83, P84, P89, P91, P93-P100, P102, P103, P106-P112, P114-P130, P139-P151, and rotations | | Most concern the model, importers, the console, memory or scale. |

Nor were these tried: real machines, slow or full disks, a revoked replica whose stream is open at a distance, over 13 workers, and the data of releases before 2c2f673d.

## Errors of the harness

- P's first run asked `owners` for no examples over HTTP, and for five in the calm run. Its reports and exports agreed.
- F's first run left `--output` out of `remedy`, so its six refusals are not counted.
- In one case of K, just the six nodes that were frozen ended with exit 0 at one instant, as they do after a signal. The harness sent none, and the sender was not found. The case's answers were right, and no node ended in the next 20 cases.
