# A replacement for `freezes-outgrow-budget`

**Problem.** That case gives 16 workers 432 MiB each, shows within 45 s that 20 million resolvers fit, and then freezes one leader after another. It found [two](bugs/ranges-outgrew-a-worker.md) [bugs](bugs/shared-caches-filled-a-worker.md). It can no longer set itself up, on an idle machine and with 2c2f673d too.

**Why.** Its plan overloads a site, and the exact play has made that far dearer since the case was written. At 2c2f673d the rehearsal takes 1,002 core-seconds, which is 63 s on its 16 threads, and its play needs 10 GB of their 7. So the case is wrong, and load has nothing to do with it.

**The replacement** is `TestFreezesKeepToTheBudget`, with two inputs. `cached` has the case's shape at a twenty-fifth of its size: 16 workers, 25,000 owners, 12,000 shared caches and no overload. `played` adds what the case never met, a play. `-freezes` and `-freezes-budget` take larger inputs.

| | The case | The test |
|---|---|---|
| A worker says that the run needs more memory | Fails | Fails |
| The run is stopped | Fails | Fails |
| A worker's peak | Up to 1.5 budgets, with the program's own pages | Up to 1.25, without them |
| Freezes | As many as come in 60 s | At least six, each within a round |
| The reports | Not looked at | Must equal a calm run's |

**Planted bugs,** in `cached`:

| Budget, MiB | Sound | Any number of ranges at once | Never `CanShed` | Both |
|--:|---|---|---|---|
| 96 | Passes | Passes | Passes | Passes |
| 76 | | | | **Caught** |
| 56 | Passes, at 61 MiB | Passes, at 66 | **Caught** | |

So the first budget that we tried proved nothing, and the test has 64. Both catches came in its calm rehearsal already. The first bug alone is not caught here, since the fix for the second absorbs it. `TestManyRangesOfOneRunWaitForEachOther` is for that one.

**No planted bug is caught by the freezes alone yet.** With any number of ranges at once, the peak was 68 MiB after twelve freezes, against 67 for the sound program. With that bug and no range taken alone after a shortage, it was 68 of 64 MiB and 86 of 88. The guard stops the surplus ranges in time, so neither is a fault any more. The next thing to plant is a troupe that a lost leader's worker never dismisses, in `played`.
