# Which promises a recorded history has checked

The numbers are those of the 139 promises of d9cac0c3. This check ran on real processes at 3ec93f4e, before most of the fixes of model 6, and must be repeated after the last. Its checker for M was not tried on doctored records.

| History | Size | Inputs and faults |
|---|---|---|
| J | 6 x 90 s; 18,511 calls, 83 commands, 1,377 acknowledged writes, 386 faults, 36 tries at a change of members | HTTP writes, late copies, withdrawals, a planner, deletions. Kills, pauses, cuts (also one-way), power cuts, old and empty disks. 3 and 5 replicas. Its checker rejected 32 of 32 doctored records. |
| R | 3 x 80 s; 45 real rollovers, 654 writes, 67 faults | Racing updates, additions, retractions, approvals and steps. Kills, pauses, cuts. |
| M | 10 x 90-110 s; 74 real rollovers, 3,375 commands, about 180 faults and changes | Signals, updates, retractions, corrections, approvals, take-backs, revoked approvers, rotations, replaced replicas. Five had `watch` and imported traffic. Four began on d9cac0c3, upgraded under load. Its checker was not tried on doctored records. |
| Y | 7 runs, 58 events; 9 repeats of one event | Recover, restore, move, rotate, add, remove. Three began on d9cac0c3, one on 2ef3e40e. |
| O | 22 runs with limited capacity, of 8,000 to 60,000 resolvers, each then updated; five ended early; 185 faults | Kills, wipes, pauses and cuts, against calm runs. |
| F | 101 odd bodies | `signals` and `looks`, without faults. |

| Promises | By | How | Result |
|---|---|---|---|
| P2, P4, P5, P7, P19, P73 | J, R, M, Y | Notes, actors and heads against each replica's final chain; hashes recomputed | Held |
| P3 | J | Order of answers in real time; one state for each version | Only the known `checkpoint-hides-approvals` |
| P6, P35, P36, P37, P104, P105 | J, R, M | Replay of each journal at each irreversible step | Held. By a case: `correction-skips-approval` |
| P38, P85, P86 | M | Own model of lags and departures, and `turn` entries, at 129 irreversible steps (82 without a reason) | Held. By cases: `posted-signals-do-not-add-up`, `lag-forgets-33rd-resolver` |
| P9, P10, P11, P82 | J, R, M | Population against the saved writes | Held |
| P12 (saves nothing), P14, P16, P17, P44, P113 | J | Each write against its traces | Held |
| P41, P42, P46 (saved), P47 | J, R, M | No write both refused and saved | Held. By cases: `planners-refusal-is-not-final`, `refusal-in-flight-lets-removal-through` |
| P43 (only `withdrawn`) | J | First copies that were refused | The known S41, twice |
| P24, P25, P92 | J, R, M, O | Digests, reports or exports against calm runs | Held |
| P26, P88, P27 (`owners`, `explain`), P30 (whole exports) | O | Against calm runs | Held |
| P28, P29, P45 | J | Every report and entry | Held |
| P48 (timeouts), P49, P50 (JSON), P51, P55 (no stray halt) | J, M, F | Codes, durations, ended nodes, state after healing | Held |
| P22, P71, P64 (honest exports) | J, R, M, Y | Backups, missing blobs, `--verify --rehearse` | Held |
| P131, P134, P135; P72 and P137 (the cluster works after) | J, M, Y | The checks above, across changes | Held, but once a new replica got no vote in 30 s (Y, seed 23, from 2ef3e40e; nine repeats held) |
| P67, P68, P69 | M, Y | Rolling upgrade, then `--new-model` | Held. By a case: `upgrade-disowns-rotated-exports` |
| P1, P8, P15, P18, P31, P40, P52, P54, P70, P138 | | Exercised, but no check looks at them directly | |
| **None:** P13, P20, P21, P23, P32-P34, P39, P53, P56-P63, P65, P66, P74-P78, P79-P81, P83, P84, P87, P89-P91, P93-P103, P106-P112, P114-P130, P132, P133, P136, P139 | | | |

"Held" means only in these histories: the known cases still break several of these promises.
