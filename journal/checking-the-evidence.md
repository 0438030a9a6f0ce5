# Checking the rules of evidence

After the last fixes to [the veto](forecasts-keep-their-veto.md) and the importer, each aim was tried on fresh seeds, with the program as users run it.

| Aim | Result | Holds |
|---|---|---|
| No later evidence clears a verdict | Of 1,942,239 verdicts in 200 plans from seed 851000, none is cleared and none wrong. 200 plans before that had found [one bug](bugs/helper-hid-a-change-before-a-revocation.md). | Yes |
| A change between two dates is bounded | Of 24,000 verdicts none is false, and 173 (0.7%) are needlessly `unknown`. | Yes |
| No real resolver that fails validates | 8 of 498 do in some phase, and 2 of 500 did before the last two fixes. | Not to the letter |
| A healthy record gains no `unknown` | The tutorials print what they show. 24 Unbounds, BINDs and Knots were copied at random hours on 135 days, with dates that have no hour, and a quarter were set up again. All validated each day, and no step needed a reason. | Yes |
| Dated rows cost at most twice as much as in 42831560 | 1.1 to 1.6 times | Yes |
| Earlier records carry over | In three records of 2,000 resolvers from each of four releases, every verdict equals that of a fresh run of `journal --inputs`. | Yes |

## The real resolvers that were missed

Each case was read beside its resolver's history. None has a file that shows the failure and was misread.

| Seeds | What happened |
|---|---|
| 840030, 850179, 850199 | The owner replaced the anchors by the new key alone while the old one signed, and the copy does not show that. |
| 840054, 850240, 850253, 850412 | The real copy of the key set ran out sooner than the drawn one, 1 to 13 hours before the phase or the fault ended. |
| 850155, 850294, 850305 | The plan leaves under 31 days, and the hour of a probe or of a cache decided whether the hold-down ended in time. The real resolver failed for good. |

The last two kinds are a single resolver's draws. Only the check of luck weighs those, for a resolver that can break a limit.

In 6 of the 498, some verdict is `fails` for over a day although the resolver never failed then. So it was in 16 of the 500, and d8da19e0 has all of those too.

## Cost

Processor seconds on a busy machine, the least and the most of three alternating runs:

| | 42831560 | Now |
|---|--:|--:|
| 100,000 rows without a date, a fifth behind caches | 1.3–1.4 | 1.3–1.4 |
| One look each | 1.3–1.6 | 2.0–2.1 |
| A first update with signals | 2.5–2.6 | 2.5–2.9 |
| A fifth | 3.4–3.5 | 4.6–5.3 |
| The 120th daily copy of 1,000 hosts | 2.8–3.0 | 4.0–4.6 |

The last took 7.6 to 8.2 at first. A real state has another hour each day, so its dates form no runs, and two sets of them were compared pair by pair. They are now walked side by side, and a former row cuts the dates of one row only once. That cost still grows with the days.

With only 40 hosts, each over the margin, a late update took 4.4 against 0.4. Most of that is the check of luck, which replays each host with its forecasts.

## Left

- After an upgrade from 2ef3e40e, 7 of 12,000 random histories validate in a phase where neither release alone says so. d8da19e0 has as many. They were not traced. Later releases have none.
- A look that marks an undated state with both keys as new was tried, for Knot. It doubts every Knot that is first copied after the switch, so it was left out.
