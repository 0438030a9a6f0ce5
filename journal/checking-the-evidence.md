# Checking the rules of evidence

After the last fixes to [the veto](forecasts-keep-their-veto.md) and the importer, each aim was tried on fresh seeds at 7c3e6c94, with the program as users run it.

| Aim | Result | Holds |
|---|---|---|
| The testers' cases of evidence pass | 25 of 25 | Yes |
| No later evidence clears a verdict | Of 1,927,310 verdicts in 200 plans from seed 872000, none is cleared and none wrong. An earlier 200 had found [one bug](bugs/helper-hid-a-change-before-a-revocation.md). | Yes |
| A change between two dates is bounded | Of 24,000 verdicts none is false, and 211 (0.9%) are needlessly `unknown`. | Yes |
| No real resolver that fails validates | 6 of 499 from seed 871000 do in some phase. A few commits sooner, none of 500 from 870000 did. Earlier rounds had 2 of 500 and 8 of 498. | No |
| A healthy record gains no `unknown` | The tutorial prints what it shows, and now gives the hour of its copy. 24 Unbounds, BINDs and Knots were copied at random hours on 135 days. All validated each day, and no step needed a reason, with the hour or without. Without it, 39 of 3,240 rows had [an assumption](bugs/state-was-timed-by-the-uncapped-ttl.md). | Yes |
| Dated rows cost at most twice as much as in 42831560 | 1.1 to 1.6 times. On a crowded machine, 100,000 copies took 1.1 processor seconds against 0.9, and their first update 5.6 to 6.2 against 3.2 to 4.2. | Yes |
| Earlier records carry over | In three records of 2,000 resolvers from each of four releases, every verdict equals that of a fresh run of `journal --inputs`. | Yes |

## The real resolvers that were missed

Each case was read beside its resolver's history. None has a file that shows the failure and was misread.

| Seeds | What happened |
|---|---|
| 840030, 850179, 850199, 871133, 871244, 871282, 871363 | The owner replaced the anchors by the new key alone while the old one signed, and the copy does not show that. |
| 840054, 850240, 850253, 850412 | The real copy of the key set ran out sooner than the drawn one, 1 to 13 hours before the phase or the fault ended. |
| 871315, 871498 | It failed for 9 hours after a back-out, behind a cache, or for the first 3 hours of a fault. The hour of a fetch is the likely cause. |
| 850155, 850294, 850305 | The plan leaves under 31 days, and the hour of a probe or of a cache decided whether the hold-down ended in time. The real resolver failed for good. |

All but the first kind are a single resolver's draws. Only the check of luck weighs those, for a resolver that can break a limit.

A rule for the last kind was tried: an observed resolver whose hold-down ends within two probes of the switch may be stuck. It took 30 lines, and all three seeds still had a miss. It also made a sound host of `TestAClockFromAnotherRowCorrectsAHoldDown` unknown, so it was left out.

In 16 of the last 999, some verdict is `fails` for over a day although the resolver never failed then. So it was in 22 of the 998 before.

## Cost

Processor seconds before the last fixes, on a busy machine, the least and the most of three alternating runs:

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

- After an upgrade from 2ef3e40e, 1 of 60,000 fresh histories validated where neither release alone says so. [The earlier ones](bugs/backdated-row-erased-a-history.md) were right or are fixed. In this one, that release had merged an undated image without the new key after a look of day 87. Carried over, a later update's image of day 70 outranked it. A history of that shape, written by hand, showed the same and is fixed. The 60,000 were not run again.
- A Knot that is repaired with both keys [has a sound one's files](bugs/new-state-hid-a-repair.md).
- In 3 of 12 random records, rows that are added after an update give other counts of assumptions than when they are registered. bc7b93fe has the same three. They were not traced.
