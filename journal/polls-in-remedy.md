# Polls in `remedy`

## The problem

`remedy` of the README's example was to take 20 s on 32 cores. It took 670 core-seconds on four threads. On a quiet machine of 32 threads, where a pass costs twice that of four, it took 49 s and 1,120.

| Part | Core-seconds on four threads |
|---|--:|
| Six passes on the run's seed, without overload | 115 |
| Four other seeds, which only showed that the first answer was fitted to luck | 80 |
| Ten other seeds for the last answer, without overload | 215 |
| 16 dates on a thinned population, half of it in checks of luck | 55 |
| The played `go`, with four lotteries | 200 |

**Roofline.** An option must be played, and its tasks come from the records of two passes. With the pass that shows what overload takes, that is 255, or 14 s on that machine.

## What was done

A *poll* simulates every resolver with at least a *grain* of users, and each smaller one with a chance that follows its users. The engine had one, to foretell a `no-go`. Its error near the limit is the root of the grain times the users allowed, whatever the population.

| Change | Commit | Core-seconds on four or five threads | Wait on 32, in three runs |
|---|---|--:|--:|
| Before | | 669 | |
| Dates are polled, in place of a thinned population | 03cecd2f | About 630 | 48.6, and 69 twice on a host that was short of processors |
| Other seeds are polled while overload is aside. In the end a seed counts as having room only by four standard deviations, or else is rehearsed. | abfd0989 | 393 | 29.7, 31.2, 31.7 |
| So are the run without overload, each choice of owners, and a round of mending that may be futile. The play begins at once. | c9fe5a59 | About 320 | 26.5, 26.7, and 32.4 on such a host |

The last waits include a guess that was taken out again, and the others' gains of that hour. **On this seed the target is missed.** Of the 26.5 s, the played `go` takes 18, and the 600 core-seconds alone would take 19.

**It computes less.** `seeds_with_room` now mostly rests on polls, where it rested on passes without overload. Every `go`, and `other_seeds`, is still rehearsed. And the answer is another: 2,210 owners with a margin of 429,000, where it was 1,953 with 409,000. The margin that other seeds need is estimated from four of them, so a poll's error of 15,000 users moves it, and the last owners are small.

## Another seed

All of that was measured on seed 1. On 32 workers of eight cores and seed 8, the search had no option after 60 s. Two things were different.

- Its `go` had under 20 million events, so the ten other seeds counted as cheap, and were played at four lotteries each. The lotteries' passes now count too. More large searches therefore end with `seeds_with_room` in place of `other_seeds`.
- Its first trouble was a narrow miss, which the coarse poll could not rule out, so 18 dates were rehearsed. Such dates now get the fine poll too.

Seed 8 then took 19.4 s on the 32 threads, and seed 3 took 16.0, in one run each. Their `go` has two lotteries, where that of seed 1 has four.

On `random-8107`, `-8108` and `-8109` at 250,000 resolvers, no search had an option after 45 s on eight threads, before these changes or after. The first two showed the same best try both times.

The wait on a cluster has not been measured since. Polls and the reading of records run on the operator's machine, and left the workers idle for 6 s.

## What was tried and left

| Idea | Result |
|---|---|
| Polling all ten seeds coarsely, with an error of 55,000, to choose that margin | It asked for 556,000 in place of 518,000, and so for 8,080 tasks in place of 3,411. The search is very sensitive there. Four seeds and a grain eight times finer stay near the old answer. |
| Rehearsing the worst polled seed beside the play, since it is likeliest to need that | No gain to be seen: the machine is busy then anyway. |
| Revising one mended trial into the next, as after an update | Not built. The large owners have over half of the resolvers, and each changed one is simulated twice. |
| No checks of luck in a trial that is no `go` anyway | Not built. Its other phases would need a mark, which the search reads as overload. |

## Small populations

They are not polled. There the lotteries are the cost: a thin margin has 16, each played through two years of calm.

| Input | One rehearsal | `remedy` |
|---|--:|--:|
| The README's example at 40,000 | 19 | 506, or 26 rehearsals |
| `random-12` at 10,000, with a limit of 2% | 11 | An option after 275. Stopped after 670. |

In the second, plays took 82% of the time, rounds 11%, and all checks of luck 4%. So billing those checks would change little. Billing the days that are played would end the search sooner, but one `go` would then empty a purse, and no answer would be made smaller. The budget stays as it is.

A search's budget of events is small, so each lottery of a `go` was reviewed five times, and with a thin margin each review held a round. Those rounds and the lotteries' own were a quarter of a `sweep --earliest`. Further lotteries now begin with 16 times the budget (eb3b2c7e).
