# Trying to break the third round of fixes

Somebody who had written none of them tried [the six fixes of the second trial](trying-the-second-fixes.md), those of [the histories](promises-of-model-7.md), and the others that came with the speed work.

## What broke

| Tried | Result |
|---|---|
| A hold-down that begins late | [A false `validates`](bugs/sighting-before-a-break-passed-for-sure.md), and beside it [false `go`s in the check of luck](bugs/go-rested-on-a-lucky-sighting.md) |
| A helper's file with `state: lost` | [A false `validates`](bugs/later-lost-state-kept-a-helpers-key.md) for Knot, and without `--plan` |
| 30,000 fresh cases | [Four differed](bugs/coast-to-the-start-passed-a-date.md) from the plain scheduler. |
| The lead on a Knot's flood | [The rate was a fifth](bugs/failed-start-flooded-too-little.md) of what it stood for. |
| Records that 2ef3e40e updated | [Fewer validate falsely](bugs/backdated-row-erased-a-history.md), but some still do. |

## What held, on the real program

- **An early key.** 15,000 Unbounds, BINDs and Knots without `born` never validated where one of five births failed. A timed helper had to be left out, since a birth moves its drawn hour.
- **Copies of promises.** 480 owners sent promises, copies and retractions in any order, with dates in three spellings. Each verdict was that of a short oracle.
- **Rows that do not say what was stated.** All 160 were not routine, whichever marked rows came before, with or after them. The 40 records without one had only routine amendments.
- **A cache's lack, and the owners' status.** 120 records got early and late signals in any split, on one seed or two. The gate, the report and the contradicted owners were as expected in each.
- **Draws.** Nine sets of ranges were drawn as worded or refused with a reason.
- **Records of d9cac0c3.** None of 10,500 histories, 4,500 of them with a retraction, failed or validated only when carried over. So the lead about three that keep a `fails` was not reproduced.

The three fixes of the play were only read. A worker that restarts numbers its tellings from 0 again, but it also has a new instance, so no leader asks it with an old number. A runner's dates were only read too. The look before a cast now has its test with a limit on connections.

## The long checks

| Check | At | Result |
|---|---|---|
| 504 scenarios in the lab, `--seed 290110` | c7c6a719 | No missed failure; 465 agree and 37 are lucky |
| 504 more, `--seed 290111` | 3b74fc25 | No missed failure; 460 agree and 38 are lucky |
| Changes between two dates, seeds 93001 to 93010 | 3b74fc25 | No false `validates`; at worst 0.80% needlessly `unknown` |
| 30,000 cases against the plain scheduler, from 290210000 | 56ef6f0b | Equal |
| 1,900 records of 100 resolvers from 60000, and 100 of 100,000 from 70000 | c7c6a719 | No gate open in the 1,536 with an amendment that is not routine. 2c2f673d objected in none that now passes. |
| Two years of weekly imports, logs and moved dates | c7c6a719 | No reason needed |
| `halvard` at 2% | d64ae287 | A `go`, with at most 683,719 unknown users, as in model 6 |

A comparison of 200 fresh plays was ended unfinished after 15 minutes, on two crowded cores.

Two rules changed afterwards. d8af0a78 bears only on the lottery with the most load, and e69fec80 only on plans whose sites change.
