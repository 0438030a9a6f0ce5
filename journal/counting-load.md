# Counting load, and checking it

This mechanism has been replaced: see [census](census.md).

## Problem

At 76e6ec1 the census guessed who was in step: those just restarted, those who recovered, and a few more. Fifteen small inputs
were a `go` by the rule and a `no-go` when every query was played. A TTL that was lowered and raised again failed 67% of the
users, and the report showed none. Each guess could be mended, but nothing said which was missing next.

## Options

| Design | Finding |
|---|---|
| Mend the guesses one by one | Three mends cured 4 of the 15, and one took `halvard` to 4.2 GB. |
| Repeat whole passes, each with the last one's count | A pass corrects one try of a burst. After three, 6 of the 15 were still `go`. |
| Count everybody, folded by period | 44% to 540% on top of the verdicts, and wide columns hide bursts of a second. |
| Have the skipper log what it skips | It ties the count to one way of skipping, and the plain scheduler would count otherwise. |
| **Watch the timers** (1309c81) | Chosen. |

The first three figures are from prototypes at 76e6ec1. The fourth design was not built.

## The choice

`resolver/spell.go` knows no rule. After each event it asks whether the timers did what the present *spell* foretold: the next fetch
a period later, at the same site, after the same delay. If not, another spell begins. Both passes tell a counter their spells, so the
census and the check cannot miss a rule, and a skipper need only play every event that begins one. The first pass now has outages,
loss and random restarts.

With the old solver behind it, this made 12 of the 15 a `no-go`. The other three are caused by overload itself, and are `undecided`:
the check finds two, and the rule of four times the harm covers the third.

The check unrolls the second pass's spells only where a bound on a stretch of 18 hours passes the capacity.

### What the census lists

A spell's fetches are always in a level, which is a rate. They are also listed with their seconds, unless the timer is known to be spread
evenly (`resolver/spread.go`). That is the one inference left, and the check does not use it.

| Census of | Sampled by capacity | Also even timers left out, and at most 65,536 of a site |
|---|--:|--:|
| `halvard` | 10.5 MB, 13.5 core-s | 2.9 MB, 4.4 core-s |
| `random-4` | 80 MB, 79 core-s | 4.0 MB, 6.0 core-s |
| `twenty-million` | 14 MB, 31 core-s | 3.2 MB, 16 core-s |

The last column also has coarser levels for brief failures that come by chance. These are single runs on a busy machine.

## Failures and wrong guesses

- The sample was first sized by capacity alone, at 512 resolvers to a full second. Most random workloads have one small TCP capacity, so nearly everybody was counted.
- The check first counted up to 131,072 resolvers. An inventory of 200,000 rows then held 185 MiB of series in a node of 128.
- Busy resolvers were first averaged over their class. A hundred providers among 100,000 boxes then added nothing, and the rule showed a fifth of the harm.
- When a whole population changed class, its changing fetches were listed on top of its level, which doubled the load for one period.
- A sample of half of 500,000 moved the storm example by 0.1%, to either side. Populations that small are now counted whole.
- A start whose first fetch was a probe, close to a signature's end, was in no series. The check caught it, and `needed` was a third of the load.
- Every brief flood that came by chance was first averaged over 18 hours, in the check too. At a site with room for their mean but not for their peaks, the rule showed
  3,550 users failing and playing 222,700 (`loud-floods-meet`). Counting them finely in the check alone withheld the `go`. Doing so in the census too gave 178,400.
  A mean now stands only for a flood of which the site has room for more than 32.
- A random pause lasted at least a second in the rules, and could be none in the solver. So two seconds' answers came in one, and the check objected.

## What the census still misses

It is taken while every site answers. So it cannot see a burst that drops bring about in other resolvers: where a cache's own fetch is dropped,
its forward-first clients fall back ten seconds later than it says. The check finds that. Of 33 needless
`undecided`s in 1,000 inputs, 30 came from the check, and 13 had such clients. The others had little in common.

## A retrial with the surplus

Inputs 100,000 to 101,999 had 52 needless `undecided`s, most with a margin far above any harm. These were the options.

| Design | Finding |
|---|---|
| Mend the census for each kind | Not built. The commonest kind is under half of them. |
| Bound the worst harm of a surplus | Not built. Those who are dropped come back in step and crowd others, so we saw no sound bound. |
| Let playing overrule the check | Not built. It helps no large run, and the comparison would only test the yardstick against itself. |
| Add each window's surplus as a flat flood, and repeat | 20 were left after four rounds. The losers all came back in the second when the flood ended. |
| **The same, with a flood that dies down in steps** (53f5a92) | 12 were left after four rounds, and 10 after six. |

Repeating passes had failed as a correction, since each round mends one try of a burst. Two things differ here. The flood covers the later tries
too, and it may be too much, because it only has to show that the limits hold under some shares that pass the check. For the same reason it never makes its phase a `no-go`.

At first the retrial's records were thrown away, and the report only named the surplus. That was wrong. A review found a `go` whose records showed 2,074 users failing,
where playing gave 68,147: the decision was right, but the verdicts were those that had failed the check. These were the remedies, on inputs 600,000 to 601,199.

| A failed check | Rightful goes `undecided` |
|---|--:|
| Is never cleared | 6.1% |
| Is cleared if the retrial's records are the same | 5.0% |
| **Leads to corrected shares, phase by phase, and the run takes their records** (`engine/correction.go`) | 2.8% |

The first two were tried with a switch, and not committed. The third costs one more pass, which stores the blocks.

Also flooding the other sites, or leaving out long windows that a short one explains, changed the count by one at most. What is left is mostly clumps with a fixed
pause of over a minute, of which each round still finds one. A surplus among 1.6 million resolvers took the run from 5.6 to 15 core-seconds. Where the check passes, nothing is added.

## Chance

A rehearsal is one draw of a lottery. With retrials and without playing, inputs 100,000 to 102,999 had 6 false `go`s, mostly with a margin of a few resolvers.

| A `go` must bear, where n resolvers fail by overload | False `go`s | Rightful ones `undecided` |
|---|--:|--:|
| Nothing more | 6 | 1.8% |
| 4√(n + 2) more, wherever a query is dropped | 1 | 24.5% |
| 4√n more | 3 | 6.9% |

The second was my first choice. But most drops cost a retry and fail nobody, so it doubted every small margin. The third withheld a rightful `go` from a burst that
used 61% of its limit: with 30 failing, independent draws vary more than a real site does, whose capacity is exact. So the rule is 2n more, and a dozen at most (53f5a92).
Only that one was committed.

On 5,000 other inputs, from 200,000 on, it left 12 false `go`s and 6.3% `undecided` without playing. None of the 12 followed a retrial with a surplus. In five the rule
fails nobody at all, and in others it shows up to 60 times too few. Lowering the check's threshold from 7 standard deviations to 3.5 caught only two of them,
so they are not mainly a matter of unnoticed load.

At 85d8049, 3,000 more from 510,000 on gave 10 false `go`s and 6.0% `undecided` without playing. In nine the rule fails nobody. One of them (511414) did follow a retrial,
so a check that passes with the surplus is no more a proof than one that passes at once. With playing, 6,000 inputs from 500,000 on gave no false `go`, and 1.8% `undecided`.

Most of those ten had a site that was over its capacity for minutes. There a `go` must now bear the whole dozen even if nobody fails (b9437e5). That left 4 of the ten, and 1 false `go` in
3,000 fresh inputs from 610,000 on. The price is high where a margin is a few resolvers: 21% of those inputs' rightful `go`s are `undecided` without playing. It is nothing where the limits allow hundreds to fail.
With playing it rose to 3.0%, mostly in floods that were too many queries to play. Playing those too, up to twenty million, brought the same inputs back to 1.9%.

## Small runs are played as well

On 1,500 random inputs that the fixes were made with, the rule and its check left 2 `go`s that were a `no-go` when played, beyond the spread
between seeds, and 6.1% of the rightful `go`s `undecided`. Both false ones were at sites of 2 or 3 queries a second, where a handful of
resolvers decide. Doubting every such site added needless `undecided`s and did not catch them, since the rule showed no harm to multiply.

So a small run that may drop anything is now played query by query too (`engine/replay.go`), with another lottery than the tests use.
At first only the first candidate was played, and only where the rule showed a drop. That left 4 of 3,000 `go`s which another candidate's load spoiled.
We first set that aside, because it helps no population of a realistic size, and because the comparison on small inputs then mostly
tests the yardstick against itself. It was built because a false `go` is the worst fault at any size. **For large runs, the figures without playing
are the evidence.** The test's flag `-unplayed` gives them.

Whether a site was short of room still went by the first candidate alone. Input 710034 was therefore not played, and its retrial let a false `go` through (fc210e2).

One lottery lets a phase through that is a `go` in one of ten, once in ten times. So a thin margin now takes four.
So does any population with a shared cache: in one input of 6,000, a margin that looked ample hung on one cache with 819 clients.

An idle second was first charged a sixteenth of a query. A plan of 200 days for 4,200 resolvers then took 2 s in place of 0.2 s, and on a crowded
machine the fault test saw a `remedy` make no progress. A fifth of the budget mended that, but let one false `go` of 3,000 through. A second now costs as much as a query.
That budget then broke off a storm of few queries and many failures, in which the rule showed 31% too little, and left one false `go` in 6,000. A play that has begun may now take four times as much (d8b5cd1).
