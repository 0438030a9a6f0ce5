# Remedies that hold as they are asked

**Problem.** An option of `remedy` was a go in its own rehearsal and often nowhere else. A mend had no date, so "keep the state
writable by 12 March" was rehearsed as writable since January. It outranked later evidence, every owner was sent every demand,
and with 2 million resolvers an option was a go on one seed in five.

## Giving a mend a date

| Option | Cost |
|---|---|
| Keep mends without dates, and work out each deadline from the hold-down | The letter and the rehearsal could still differ, and nothing could be asked of a rollover that is under way. Not built. |
| A date for each setting in the rules | Eight fields, each with a test of the time wherever it is read. Not built. |
| A second behaviour from a date on, with a restart (5bb2ac5) | One event in the resolver's life. No other rule knows of mends. |

We took the third. The fast path needed no change, and equalled the plain scheduler in 12,000 random cases, of which a third have mends.
An option's ask and its mend are made from the same task, and the mend is drawn over the last day that the ask allows.

## Other seeds

The least that makes a go with one seed has no margin, and the owners who matter with that seed are partly its luck.
On the reference workload with a limit of 0.5%, owners who left a margin of 650,000 users with the run's seed left 340,000 with others.

| Design | What happened |
|---|---|
| Widen the margin with the run's own seed, and add failing seeds without a margin of their own (not committed) | With 25 owners of randomly broken resolvers, its option failed the test on ten new seeds. |
| Bars: a seed, and the margin that it must leave in each phase (ebc332c) | Passes that test. The run's own seed is tried first, since it costs no more rehearsals. |
| The same at 2 million, with other seeds as bars for every lever (3c58550) | Stopped after 75 rehearsals with no option. Under four times the overload, mending every owner left only 141,000 users to spare, which is less than the luck. |

So a large population raises only its own seed's bar for single levers. If that is out of reach, the mixture adds capacity first (0008caa).
That found an option in 55 rehearsals, some of them on a twentieth of the resolvers: 1,511 owners and more TCP capacity, a go with 10 of 10 other seeds.

## Wrong guesses

- We took a phase that is not a go to have a negative margin. One that must bear more overload does not, and the search for owners
  crawled towards a margin of zero that decided nothing. A report now gives the margin that decides.
- We first made each fix due when the first owner needed it. A task that was later dropped then set another owner's deadline two months early.
- We trimmed the owners one by one before trying other seeds. At 2 million that spent 8 of 14 rehearsals on a choice that the seeds then undid.
