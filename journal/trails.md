# Following an earlier play after a moved date

## The problem

A moved step changes the key of the phase before it. So that phase's storms were played again, in each lottery, and above all its troupes were cast again. For `halvard` at 2%, with `destroy` a day later, that was 40 of 92 core-seconds.

Figures are core-seconds of one process, from single runs on four threads of a busy machine.

| | First rehearsal | Moved, at c7c6a719 | With trails (1c4a6989) | And the closer look kept (82c3e492) |
|---|--:|--:|--:|--:|
| The first census | 1.4 | 1.6 | 1.3 | 1.3 |
| Closer looks | 12 | 4.4 | 4.8 | 0 |
| Plays | 99 | 40 | 0.1 | 0.1 |
| Rounds of verdicts and decisions | 64 | 41 | 40 | 40 |
| All, with luck and the journal | 180 | 92 | 51 | 46 |

**Roofline.** The two changed phases need everybody's verdicts, in the records' lottery and in that with the most load. That is two rounds, or 0.22 of the first rehearsal, and nothing else is left. Less needs cheaper rounds.

## The design

What happens in a second depends on what the root has served, and not on when the phase will end. An [earlier attempt](plays-as-tasks.md#what-a-moved-date-costs) gave up on using that, because a resumed play would have looked for calms at other times than a fresh one, and a look rests on a sample.

So a trail replaces only `Advance`. It lists the stretches in which the earlier play followed every query, with the state after each. The new play makes each decision of a fresh one: where to look, what to skip and when to review its budget. Wherever it would exchange with troupes, it takes the trail's word, if that was played and both roots were alike. The first real exchange ends that. It is exact by construction, and needs no argument about the census.

A stretch with drops is taken whole or not at all, since the gauges are known only at its end. A still one can be cut anywhere, and may lie in a later phase.

## What it does not spare

| Case | Why |
|---|---|
| The earlier play passed over a calm from the moved step on, and the step is now later | The new days were never played, so the troupes are cast for them. `random-8104` at 2 million costs 0.62 of its first rehearsal, and `random-8101` at 50,000 0.56. |
| A step that changes the root, with any play after it | The troupes are needed anyway. Only the storms before the step are spared. |
| A step moved earlier into a storm | There is no state for that second. |
| The baseline | It has no leg before it to name its trail, and looking for one would cost every first rehearsal a question to the peers. |

## Not built

| Idea | Why not |
|---|---|
| Taking an earlier census's calm as played | It would end the first row above. But a fresh run plays those days, so the two could differ once in a long while, and then stop the run with an alarm. |
| Playing some days past each calm's beginning, in case the step moves | It would help only moves of a few days. |
| Keeping the earlier phases' tallies, so that both rounds begin at the first changed phase | A round from phase 5 of 7 took 11.6, against 12.4. |
| Keeping a closer look phase by phase | Its sample is thinned by what a resolver logged in earlier views, so the later ones would change. A look is kept whole, under its last phase's key. |

## Checks

`TestReuseAndSideBySidePlaysChangeNoByte` now also moves single steps both ways, and inserts checkpoints. Its first 500 cases showed [a bug](bugs/a-trail-kept-its-crowds.md) that the usual twelve had missed. After the fix, 998 of 1,000 others agreed. The last two met a deadlock of guessed lotteries, which had been fixed meanwhile (c5f99fdc), and then agreed too. So did 270 more on a later build.

On 32 idle threads, moving `destroy` cost 0.27 to 0.30 of the first rehearsal's work in nine runs, by `branch`, `amend` and a sweep, and took 4 s where that took 13. **The target of 0.25 is missed.** Moving `remove` ten days later cost 1.05, since the longer phase then needed two more lotteries. Without overload a move costs a pass and a census, or about 0.7.
