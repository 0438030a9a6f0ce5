# A budget of work for `remedy` and `size`

**The problem.** `remedy` [never ended on a small population](bugs/remedy-never-ends-on-a-small-population.md), and a search that was stopped had nothing to show.

Figures are single runs on a very busy machine, in processor seconds. A rehearsal's own figure varied by half between runs.

## The design

- **Work is read off reports:** 40 events for each resolver of a pass, and the events played, in every lottery. A search's *bill* has each rehearsal that it asked for, whoever had it computed first. So no machine, and no order of finishing, changes an answer.
- **Each lever has a purse,** and each pull may spend half of what is left. A pull comes to a generous `go` first, which is not limited, and then makes it smaller. So an empty purse costs precision, and not the option.
- **Looking ahead** runs a copy of the search on the next dates of a walk, both halves of a bisection, or the tests of a likely answer. It only fills the memo of reports. Its gain on idle cores has not been measured.
- **An answer that only overload undoes** gets the capacity that all its seeds need, in place of a mixture from nothing.

## The README's example

| Scale | One rehearsal | `remedy` | In rehearsals | The option |
|---|--:|--:|--:|---|
| A hundredth | 31 | 488 | 16 | 386 owners, and 3,831 queries a second |
| A fiftieth | 23 | 570 | 25 | 132 owners, and 1,440 |
| A tenth, before the last three changes below | 77 | 437 | 6 | 386 owners |
| Whole | 86 | 696 | 8 | 1,953 owners, as before |

## What was tried

| Change | What it did |
|---|---|
| A purse alone, of 200 million events | At a fiftieth, still no option after 1,000. The mixture trimmed capacity for owners who then failed on other seeds, at 16 lotteries a trial. |
| Capacity for the undone answer, other seeds before polishing, and no second search with plays once half is spent | An option after 687 |
| A least purse of 100 million | 374 |
| Three rehearsals in a purse, not four, and no trimming where only other seeds lack capacity | At a hundredth, from 682 to 485. But the capacity asked for rose from 257 to 3,831, since the run's own seed cannot say what would do. |
| A spent pull may still hold earlier trials to new bars, and replays count as work | `storm` at a tenth had jumped to the capacity that drops nothing, 19,142. It now gets 5,125, where one seed needs 4,839. |
| Refusing capacities whose lotteries, and not only events, are too dear for ten seeds | At a fiftieth 326 for 570, but six times the capacity. Taken out. |

## What is left

[Polls](polls-in-remedy.md) have since halved the whole example, and the checks of luck have been measured again.

- **The whole example costs no less than before.** It is 19 passes of about 20, 18 small ones of 3 or 4, and one played `go` of about 200. On 32 cores that is 22 s at best by these figures, so the aim of 20 s needs cheaper passes. Only the wait can have fallen, because the play now runs beside the ten seeds, and it has not been timed on a quiet machine.
- **The checks of luck are not in any report,** so work is undercounted where they are dear. They are 44% of a search at 20,000 resolvers, mostly in trials that are no `go` anyway. On `random-12` at 10,000, a `go` of 16 lotteries took 70 where the run took 10. That search had an option, but had not ended after seven minutes on three threads. Leaving those checks out of a trial that stops early would help, but its phases would need a mark that says so.
- `random-11` at 10,000 had one option, and had not ended after 380, or 26 of its rehearsals. Its failed trials each play for three times as long as the run, since the budget doubles while a `go` is possible.
