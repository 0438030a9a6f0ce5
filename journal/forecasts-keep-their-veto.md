# A forecast keeps its veto

**The problem.** Deriving a past from dated facts caused 33 of 149 bugs in a row, and each got a special case. The past was simulated from the latest row and the next look, so every rule had to remember not to clear it. A random test showed how many did not: in 80 plans, later evidence made 13,608 verdicts `validates`, and in 2,023 of those the true life fails.

**The rule.** For each date with news, simulate the resolver as it was known just before. Wherever that fails or is in doubt before the date, the resolver does not validate. The forecast has no other say, so `fails` stays. No rule of the automaton changes.

## Where the former rows live

| Option | Result |
|---|---|
| A second table beside the derived rows, as in the prototype | `journal --inputs` lost them, so a fresh run of its files cleared the past again. `Delta`, the kept tables and the caches each needed code of their own, and a shard with over 4,096 distinct former values would have hung its builder. |
| A cell of the row, `known_before` | Chosen. All of those follow from the cell. A chunk stores the column only if a row has it, so no stored byte changes. |

An entry is a whole row and no difference from the latest, since a written file may be registered and then updated. It names no cache, because the caches of two dates could form a loop. A former row that only lacks the later looks gets no entry, so a healthy record has hardly any.

## Wrong guesses

- **That a value's change is the only news.** A repeated `tcp: true` lifts a doubt that came in between, and a repeated signal ends the doubt about a key that came back. Both were cleared until such repeats counted.
- **That the rows of one date can arrive together.** A new setting and a look of the same date cleared what the setting alone would have failed. So the latest row without its look is a forecast too.
- **That an undated value may as well be dated at the plan's start.** That made the start the population's first date, from which all timers are drawn. One update then changed the luck of every other resolver. Such an entry now has no `at`.
- **That such a value did hold at the start.** It may simply have been wrong, and then there was no restart. Two lives in 500 plans failed only without it. So the early course has no change at all.

## What went

`formerForwarders`, `doubtsForwarder`, `withoutForwarder`, `withAssumedAnswer`, `showsUnknown`, `dispute`, `withLiftedDoubts`, `helperMayDrop` and most of `observeUnobserved`. Three of them also kept a doubt until the keys were seen again. A former row that may have been anything now does that for all.

## Limits

- A fact that is dated before everything else in the population still redraws all timers, and so can change a verdict that rests on luck.
- Beyond 32 dates, a value that comes and goes is simulated only where it first and last comes. Every such value is still in the row's own past.
- Beyond 32 dates, an estimate from captures is left out if later ones lie on both sides of it. Without that, a tester's 100 daily captures left 6 of 60 healthy resolvers `unknown` (`TestDailyEstimatesKeepTheirExtremes`).
- One real proof is lost: a later hold-down showed that a BIND had not stalled. That is `unknown` now.

## What larger runs found afterwards

- **A date could stop being news.** A look ended the doubt of a signal without a key of the plan, and once that source spoke again the date was forgotten. `TestNoRepeatOfAnyRowClearsAPhaseThatIsOver` found it in 5 of 600 histories.
- **A row lists only the first and the last of equal looks,** so the stuck reading of one in between went when another came. That reading now counts from the root's first change after the first look (`TestARepeatOfALookKeepsTheDoubtOfTheOnesBefore`, 1 of 200 plans).
- **A change of the path was never risky.** But it can show an early revocation late, and the owner's wait begins only then (`TestAChangeInAGapMayShowAnEarlyRevocationLate`, 1 of 200 plans).

In 200 further plans no verdict was cleared. One life validates whose true one fails: the switch comes 31.2 days after the publication, and a look draws the hour of its probes anew. Nothing had fixed that hour, so [both are fair draws](bugs/look-redrew-the-hour-of-the-probes.md#a-like-case-that-is-no-bug).

## Cost

Processor seconds for 100,000 rows, a fifth of them behind caches, by one run of each on a busy machine:

| | 42831560 | With the veto |
|---|--:|--:|
| Rows without a date | 1.5 | 1.5 |
| One look each | 1.8 | 2.7 |
| A first update with signals | 2.8 | 3.4 |
| A fifth | 3.8 | 8.4 |

The aim was at most twice, which [later figures](checking-the-evidence.md#cost) meet. At the fifth update, deriving the former rows, drawing the forecasts and playing them take about equal shares of the rest. A forecast that confirms the next one could be left out at all three stages, if that could be told without a list of exceptions.
