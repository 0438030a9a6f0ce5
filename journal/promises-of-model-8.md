# Which promises a recorded history has checked, with model 8

This check ran on **1d39d1c0**, on real processes on loopback, and was made by a model that wrote none of the system. P1 to P151 are numbered as in [the earlier checks](promises-at-the-end.md), and P152 to P203 came with 42831560. P142 is retired, which leaves 202.

No history showed a lost write, a fork, a stale read, a wrong digest or an irreversible step that passed wrongly. **But five promises are broken, by four bugs.** None loses data. Each showed twice in a script of its own, which passes without the trigger.

## Broken promises

| Promise | What happens | Seen in histories |
|---|---|---|
| P20, P49 | [An emptied replica exits 4 on a full disk](bugs/emptied-replica-ends-on-a-full-disk.md), and needs a restart. | 6 here, and 10 on 50156d49 |
| P201 | [`backup --force` is refused after a recovery](bugs/recovery-refuses-a-grown-backup.md) that lost nothing, for a study that was only replaced. | Never |
| P168 | [A stopped `sensitivity` gives only an error](bugs/stopped-sensitivity-has-no-result.md) until it has finished an assumption. The changelog now says so. | Not asked |
| P43 | [A valid write is refused along with a colleague's](bugs/write-refused-with-a-colleagues.md), also without faults. The guarantees admit it. Even a planner's forbidden registration of a real rollover has an operator's refused. | 6 here, and 40 on 50156d49 |

In one upgrade a `revoke` was refused as `withdrawn` without any colleague's write. The replicas were of both releases, so P138 gives that refusal a reason, but its message does not name it.

One more difference breaks no promise as worded. A row with `source: signal` and `assumed: updates` makes a report `guessed`, but not that of a fresh run of its `journal --inputs`. The digests agree, and 42831560 has it too.

## The histories

The faults are kills, freezes, cuts in one or both directions, the loss of all nodes at once, and old or empty disks. The first runs had only three busy cores, so they are small.

| | Size | Inputs |
|---|---|---|
| J | 9 runs; 30,042 calls, 2,656 acknowledged writes, 459 faults | Five clients write, withdraw, repeat, delete and take backups. One run each: no faults; three replicas; full disks; changes of members; five replicas; revoked keys; wrong clocks; changes of members with hung disks; full disks on five. |
| U | 5 rolling upgrades from 42831560; 14,489 calls, 1,019 acknowledged writes, 319 faults | As J, with clients of both releases. One run each: three replicas; 100 ms between replicas; three recoveries midway; five replicas; hung disks. |
| P | 5 clusters; 21 plays, 92 faults; 46 exports, 74 answers of `owners` | Overload on crews: 20,000 and 50,000 resolvers with replicas at 150 ms; 200,000 on workers of 160 MiB; 2 million; 200,000 on 16 workers; 50,000 and 100,000 with a sweep. Faults hit workers, coordinators and both leaders, and flip bits in workers' and coordinators' files. Each answer must equal a calm run's. |
| R | 6 real rollovers, 18 faults | Updates, additions, retractions, approvals and steps race, on five replicas and two seeds. |
| A | One minute | Studies and streams under faults, against calm answers |

J and U also read the frozen replicas' files for acknowledged writes (P1), watch replicas that are cut off (P18), and hold each final run against a fresh one of its inputs (P25, P92).

Without a history there were 44 new trials (D), and the shared cases of earlier bugs (C). Of those 771 cases, 737 ran and 736 passed. The script of `quick-restart-lets-founders-fork` crashed, since one replica had made no data folder. It had seen no fork, and the cause is not known. It passed twice when repeated. The others, mostly slow ones, ran only on 50156d49, but for two that take too long or cannot set themselves up. Two trials failed: that of P168, and that of P184, which took 65 s on a crowded host against the README's 45. Repeated, it took 49 s, and on 50156d49 it took 39.

## Doctored records

J's checker rejected all 42, each for the promise that it was spoiled for: P1-P7, P9, P10, P12, P14, P16-P19, P22, P24, P25, P28, P29, P35-P37, P41-P45, P47-P51, P55, P64, P71, P73, P104, P113, P131, P134 and P201. P's rejected 64 of 64, for P26, P28-P30, P32, P45, P49, P51, P57, P88, P90, P171, P188 and P192. The other checkers were tried on none.

## Every promise

A row means that some sentence of the promise was put to the test, and seldom every one. Broken promises are listed above.

| How | By | Promises |
|---|---|---|
| Checked by a history | J | P1-P7, P9, P10, P12, P14, P16-P20, P22, P24, P25, P28, P29, P35-P37, P40-P45, P47-P51, P55, P64, P71, P73, P92, P104, P105, P113, P131, P134, P137, P154, P195, P201 |
| Checked by a history | U | P67, P70, P138 |
| Checked by a history | P | P21, P26, P30, P57, P60, P74, P88, P90, P111, P171, P186-P188, P190, P192, P193 |
| Checked by a history | R | P11, P31, P82 |
| Checked by a history | A | P27 |
| Tried directly | D | P8, P13, P33, P34, P39, P53, P54, P56, P61, P63, P65, P66, P68, P69, P75, P76, P87, P100-P102, P108, P110, P114, P115, P118-P120, P122, P124, P130, P146, P148, P152, P153, P155, P158-P168, P170, P172-P180, P182, P184, P185, P191, P198, P199, P202, P203 |
| Tried directly | C | P15, P23, P32, P38, P46, P52, P59, P62, P72, P77-P81, P83-P86, P89, P91, P93-P99, P106, P107, P112, P116, P117, P121, P123, P125-P127, P129, P132, P133, P135, P136, P140, P141, P143-P145, P147, P149-P151, P156, P157, P169, P181, P194, P197 |
| Only by the project's own tests | `TestARunThatIsNotInUseTakesLittleMemory` | P58 |
| Only by the project's own tests | `TestModelAgreesWithRealPrograms` | P103 |
| Only by the project's own tests | `TestFairShares` | P109 |
| Only by the project's own tests | `TestNoOtherHostGetsTheTime`, for the time alone | P128 |
| Only by the project's own tests | `TestAReviewAtTheGateKeepsToTheBudget`, for the memory alone | P183 |
| Only by the project's own tests | `TestAPlaySurvivesTheRestartOfEveryNode` | P189 |
| Only by the project's own tests | `TestSchedules` of `test/simulation`, whose disks lose unsynced writes | P196 |
| Only by the project's own tests | `TestADistantFollowerReadsInOneRoundTrip`, for reads alone | P200 |
| Not checked | | P139 |

That is 72 by a history, 121 directly, 8 by tests alone and 1 not at all. Those tests were not run for this page.

These are the thinnest:

- No unsynced write was dropped, so P1 shows what the files hold, and not what a power cut leaves.
- P57 and P111 allow a node one and a half times its budget, plus 32 MiB. P60 had at most 16 workers, and P184 only two cores.
- P187, P188 and P190 were checked for their answers, and hardly for their pace.
- P37 had only seals that never were right. P105 had only amendments and `--take-back`, P137 only recoveries that lose nothing, and P171 no amendment.
- P158 had one plan, P185 only the workers' return, and P197 one slow leader. No real resolver ran.

## The longer pass on 50156d49

That program differs only by the length of one array. It had 30 runs of J and U, with 103,546 calls, 7,693 acknowledged writes and 1,553 faults, also with five replicas at 200 ms. P had 44 plays and 95 faults. The same promises were broken, and no others. These results were looked into:

- With workers of 64 MiB, which is less than the manual asks for, one play stopped and said why. A worker took 113 MiB.
- Of 770 cases, `explain-plays-the-unsealed-rest` could not set itself up in time, and passed when repeated.
- An older script for limits differed in 10 of 30 plans. Rollcall was the more cautious each time. The few that were traced on an earlier build, where 42831560 gave the same, came from the rules for luck and excepted causes. The rest were not traced.
- Two other older scripts complained once each, of what the manual now promises: a repeated promise slips, and an interrupted `size` writes its best plan. The second script failed on 1d39d1c0 too.

The checker lets a cancellation also enter the run's previews, and does not count under P43 a write that deserved a refusal in every state. Both came up before these passes.
