# Which promises a recorded history has checked

The numbers are those of the 139 promises of d9cac0c3. This check ran on real processes. Most histories are of 9276ec3b. At least one each of J, U, M, W and D was repeated at 860477ce, and none after it.

| History | Size | Inputs and faults |
|---|---|---|
| J | 5 x 80-90 s; 16,276 calls, 97 commands, 1,287 acknowledged writes, 307 faults, 28 tries at a change of members | HTTP writes, late copies, withdrawals, a planner, deletions. Kills, pauses, cuts (also one-way), power cuts, old and empty disks. 3 and 5 replicas. |
| U | 8 x 70-200 s; 52,144 calls, 309 commands, 3,893 acknowledged writes, 372 faults | J's load on d9cac0c3 (once 2ef3e40e). Four had one upgraded replica throughout, three of them without faults. Four were upgraded node by node amid the faults. Four left out the planner's studies, the trigger of the fork below. |
| M | 10 x 100-130 s; 44 real rollovers, 3,257 commands, about 220 faults and changes | Signals, traffic, `watch`, updates, retractions, corrections, approvals, take-backs, revoked approvers, rotations, replaced replicas. Seven began on d9cac0c3. Two of those stayed mixed, and only their replicas, exit codes and backups were checked. |
| W | 9 x 70-150 s; 366 episodes, 8,270 commands, 321 faults | Branches, seeds, racing facts, sweeps, `remedy`, `size`, overload of up to 6,000 resolvers, interrupts, and readers beside amendments and deletions, against calm runs. J's faults, and replaced replicas. |
| D | 11 runs; over 200 drills, about 6,000 saved notes | One known fault at a time under a writer: J's, full disks, flipped bits, slow and far links, twins, old images, revocations, rotations, changes. Five began on d9cac0c3. Five ended with a restore, a lost majority and a recovery. |
| R, Y, O | 5 real rollovers with 20 faults; 2 runs of 8 events; 1 run with 61 faults | Racing additions and retractions; the tools in random order, from d9cac0c3; a play that ended early. |

The checkers rejected every doctored record: 32 for J and U, 11 for M, and 79 for W and D. Those of R, Y and O were not tried on any.

| Promises | By | How | Result |
|---|---|---|---|
| P2, P4, P17, P19, P67, P68 in an upgrade | U, M, D | Each replica's versions, heads and journals | **Broken** at 9276ec3b: `upgrade-forks-on-planners-study`. Held at ab984cb3 and 860477ce. |
| P15, P43 | W, J | Commands beside deletions of other runs; refused first copies | **Broken** at 9276ec3b: `deletion-refuses-others-signals`, which passes at ab984cb3. The known S41 shows in most of J and U. |
| P1 | D | Files that hold an acknowledged note after a power cut, 14 times. It does not test syncing. | Held |
| P2-P5, P7, P19, P73 | J, M, D | Notes, actors, heads and the order of answers, against each replica's chain | Held |
| P6, P35-P38, P85, P86, P104, P105 | J, M, R | Replay at each irreversible step, with an own model of lags and departures | Held |
| P8-P14, P16, P17, P44, P81, P82, P113 | J, M, W, R | Each write against its traces; facts in racing orders | Held |
| P18, P40, P56 (health), P110 | D | Reads, a write, health and metrics at a cut-off or rolled-back replica; `no-worker` | Held |
| P20, P21, P78 (uploads) | D | 7 full disks, 9 damaged files, 7 slow uploads | Held |
| P22, P63, P64, P71 | J, M, W, D | Backups, restores, missing blobs, honest and edited exports | Held |
| P23, P30 (whole exports) | W | 87 killed exports | Held |
| P24-P29, P31, P32, P45, P88, P92, P99 | W, J, M, O | Every report, and against calm runs | Held |
| P33, P39, P83, P84, P106, P107 | W | A few fixed inputs each, 31 times amid faults | Held |
| P41, P42, P46-P50, P108 | J, M, W, D | No write both refused and saved; codes and durations | Held |
| P51-P54, P55 (no stray halt), P76 | D, W | Time to the next write and report in each fault; state after healing | Held, with round trips of up to 300 ms. At 600 ms between replicas, a small rehearsal did not end in 45 s. |
| P57, P59 (disk), P74 | W | 2,401 samples of memory and disk, with small runs; 4 runs in 64 MiB | Held |
| P61, P62, P75, P114, P115 | D | Some routes by each role; revoked keys, also at cut-off and old replicas | Held |
| P69, P70, P80, P138 | D, M, U | Old and new clients after each upgraded replica; the last old one paused | Held |
| P87, P89, P91, P100-P102 | W | Against `--play-all`; each answer rehearsed as written, on its own seed. These plays are small, so P89 was hardly tried. | Held |
| P112, P131-P137 | D, J, M, W, Y | Repeated, double and unsafe changes; rotations; lost majorities | Held. A replica drops its calls as it takes on a new certificate, so the check of P135 allows one repeat. |
| **None:** P34, P58, P60, P65, P66, P72, P77, P79, P90, P93-P98, P103, P109, P111, P116-P130, P139 | | Most concern the model, importers, the console or scale. | |

"Held" means only in these histories. Replicas of earlier releases showed their own known bugs in U, against P3, P16 and P113. Two records of D had errors of the harness in the checks of P56, P80 and P110. These were mended, and a later record held.

## Once more, at 56731964

Histories with a new seed, and with a rolling upgrade from d9cac0c3, showed no lost write, fork or wrong digest. They did show the colleague's refusal, the differing `approvals` of d9cac0c3's own replicas, and [a note in two entries](open-leads.md). So the check has not passed whole.
