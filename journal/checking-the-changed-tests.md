# Checking the changed tests

A test that is replaced must be as strict as before, and somebody who did not write the change checks that. This covers the changes to tests from 21e56846 to 4843687a.

## Fault schedules at a distance

[The change](schedules-at-a-distance.md) **is a loosening of the demand for progress.** The old demand is shown to be impossible only at 600 ms. At 80 and 200 ms an ideal journal has a few chances, and [a build whose peers vouched](restarts-and-elections.md) had six steps at 80 ms. There the old test shows a real weakness, the 2.5 s of listening, and the new one no longer fails for it.

The 24 round trips are not derived. They are a second guess, after 12 had failed, and the measured parts add up to 18.

The first version stretched every schedule but the first, which loosened the faults too. An election does not stretch with them. Taking it as 1 s and four round trips, this share of the gaps between faults is shorter than one:

| | Near | 80 ms | 200 ms | 600 ms |
|---|--:|--:|--:|--:|
| At full pace | 57% | 80% | 100% | 100% |
| Stretched | | 18% | 8% | 1% |

Since ca337cde the twelve old schedules come first, unchanged, and one at full pace follows a step of the stretched ones. So every old fault and check stands.

**The old demand was restored afterwards.** The test fails again if its twelve dense schedules have no step, and the stretched ones then only add to the record. So five of the six distant runs that had passed would fail, with no violation. It was not run at a distance after that change.

| Other change | Finding |
|---|---|
| No `-round-trip` | The draws, times and demands are the same. After one audit has run out of patience the others are still tried, and the test fails as before. |
| Audits at once | The reads and checks are the same. Only the auditor's own queue no longer counts against the patience. |
| A clerk's try of up to 40 round trips | A longer limit, but a justified one: a calm update takes 33, and no try had over 19 and 3.3 s. No pause grows with it. |

### Planted bugs

These are single runs of `TestSchedules`, with bugs from `sabotage_test.go`, at a load of 110 to 480.

| Bug | Near | 200 ms |
|---|---|---|
| Read without a barrier | Not run | Caught with seed 2: 232 violations |
| Let a rolled-back replica vote | Caught with seed 2 as two histories, and missed with seed 1 | **Missed** with seed 2, and by the first version with both seeds |
| Commit on the leader's disk alone | Not run | **Missed** with seed 2: no violation in 19,222 calls. It failed only for a patience cut to three minutes. |

A distant run has so few acknowledged writes that it is weak evidence against their loss. The old test had the same faults and no more writes. [Three staged stories](aiming-at-a-distant-step.md) have since caught all three.

## The replica

| Change | Why it is safe |
|---|---|
| Hearing a leader renews a rival's chance (31457206), and it is given longer (2b5a9186) | Both only move the time at which a replica stands or heeds a pre-vote. Without a leader nothing renews the chance, so a deaf rival still delays an election once. |
| The log is read once a turn (dfff7561) | Within the loop a proposal goes only to Raft or to a peer, and each serial is looked up once. |

With all three, 1,900 fresh schedules of the simulation passed: 800 distant, 600 plain, 200 with slips, 100 sieges and 200 with changing members. The seeds begin at 7310001 and 7320001.

## The other tests

| Test | Finding |
|---|---|
| `TestLargerRepliesLaterLeaveTheRecordsOfCapturedResolversAlone` | **Dropped, and now restored.** Its replacements add a site where it changed one, and the random one does not demand that anybody validates. It still passes. The expected failure beside it is a case that it never had, and is among the known issues. |
| `TestNoHourHarmsAResolverThatIsNotExposed` | **Loosened on a branch, and restored for the default seeds.** Somebody had to be spared only with seed 0. Fresh seeds no longer have that demand, since 4994 spares nobody. |
| `FuzzRequest` | It has the same assertions and two more inputs. Its run is now computed before the first request, so a request meets a run without a report only by a race. |
| The stand-ins' audit | The new `probeInterval` gets the allowance of `probeGap`, which is computed from it. |
| `TestNoGoRestsOnACachesLuckUnderAVeryThinMargin`, `TestThePlansEndReachesNoFigureOfASample` | Stricter: both were expected failures, and their inputs must now pass. |

The rest are additions, renames, changes of wording or tighter checks. Pinned digests moved only with two fixes of the product, c664b0f5 and b180e096.
