# A `go` rested on luck, under a margin that was thinner than the search

**Found by** reading what [the fix for a few of a cache's clients](a-few-of-a-caches-clients-were-not-sampled.md) left out.

**How it showed.** The limit allows five users of five million, and ten get the new key 20 hours after the switch. Some seeds gave `go` and others `no-go`.

**Cause.** Two bounds on the work dropped whoever lay beyond them: only the 256 largest were replayed, and no part of a cache's clients was sought with under a 1,024th of all users.

**Fix.** Nobody is dropped. One pass finds, for each phase, all who are exposed to luck and could use up its margin, alone or as a cache's witnesses. If that comes to at most 2,048 plays at each hour, all are replayed. Otherwise the phase is `undecided`, and `margin_needed` names a margin that is never too thin. The old bounds allowed 1,280, so no phase that was within them is lost. The pass takes the place of those that found the witnesses.

Being exposed now decides a phase, where it only cost time. So the rule spares two more kinds, without which hardly any large population could be a `go` at 0%: a clock that accepts every copy, and an install that is not within two TTLs of a change of keys.

**Checking that rule** against the replays themselves, on 5,700 random inputs, found five holes that it had had before. None was in the two new kinds.

| Who was spared | What another hour did | Now |
|---|---|---|
| One that was seen without the signer | Its copy ran out before the phase did, or before it was seen with the key again. Twelve seeds gave six `go` and six `no-go`. | It is exposed. |
| One whose owner had repaired it just before the start | Its failure lasted into the plan. | All with `repair_after` are, if a run has a past. |
| A forwarder, where signatures end before a copy does | Its cache handed on an expired set. | It is exposed. |
| Anybody, while a site had no capacity and nobody happened to ask it | It asked that site. | The root is unsteady. |
| Anybody, where a step revokes the only signer | It failed for 15 minutes, among sites with different delays. | The root is unsteady. |

**Random inputs.** One or three small resolvers had a random life, beside 2 or 300 large ones, with or without a cache, on 16 seeds. Of 163 such inputs, 23 had both a `go` and a `no-go`. None has now, and the 43 that were a `go` on every seed still are.

**Not built.**

- Replaying all, however many, costs 768 rehearsals of them. A search for the least remedy would meet that in its last trials.
- `undecided` for any thin margin needs no pass, but leaves no `go` at 0%.
- A resolver that coasts from start to end is proved to be free of luck. But whether it coasts goes by the plan's future and the automaton's room.

**Cost.** `halvard` under a limit of 2% stays a `go`, for 296 core-seconds against 295, side by side on a crowded machine. Without its capacities it takes 26. With limits that leave a margin of 100,000 or 20,000 of its 186 million users it is a `go` for 33 and 51, and at 2,000 it is `undecided` for 36. Those are single runs.

**What is left.** After a fault, an outage or a hasty change, everybody is exposed. So a population of over 2,048 is then no `go` under a margin of less than one resolver's users, even if nobody could fail.

**Tests.** `TestNoGoRestsOnLuckUnderAVeryThinMargin`, `TestNoMarginIsTooThinWhereNobodyIsExposed`, `TestATooThinMarginSaysWhatWouldDo`, `TestNoGoRestsOnTheHourAtWhichALastCopyExpires` and `TestNoHourHarmsAResolverThatIsNotExposed`.
