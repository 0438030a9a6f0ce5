# Checks of model 7

The last change of a rule before these checks was 7eb24501. The first four checks ran at 15476286, on a crowded machine of 32 cores. [The manual](../docs/internals/testing.md) has their arguments.

| Check | Result | Wanted |
|---|---|---|
| 30,000 fresh cases against the plain scheduler | Equal, in eight minutes on twelve cores | Equal |
| 504 fresh scenarios in the lab, on Debian 12 | No missed failure; 468 agree and 35 are lucky | None missed that model 6 caught |
| The outside cases | 672 right; four others below | All |
| The examples' decisions, on seed 1 | Unchanged; below | Each `go` stays one |
| [Changes between two dates](trying-gaps.md), on ten fresh seeds | No false `validates`; at worst 0.86% needlessly `unknown` | None; under 1% |
| [2,000 records with amendments of every field](routine-amendments.md) | No gate open in the 1,570 with one that is not routine. 2c2f673d objected in none that now passes. | None |
| [730 days of imports, logs and moved dates](trying-gate.md) | No reason needed | None |

The gaps (seeds 91001 to 91010) and the 2,000 records (from 30000 and 40000) ran there too. The 730 days ran before the gate's last fix. One shortcut of the play [was fixed](bugs/runner-came-into-doubt-unseen.md) afterwards. So were [further false verdicts](trying-the-second-fixes.md), and that page repeats most of these checks.

## At the end of the round

Rules changed again after those checks. The last change was bcd62b67, and these ran on a crowded machine.

| Check | Commit | Result |
|---|---|---|
| 504 fresh scenarios in the lab, seed 270111 | be6450f3 | No missed failure; 437 agree and 64 are lucky |
| 504 others, seed 270110 | 74faeb5c | No missed failure; 458 agree and 40 are lucky |
| Changes between two dates, seeds 2701100 to 2701109 | The same, so before the last rules | No false `validates`; at worst 0.87% needlessly `unknown` |
| The outside cases | f9e0fc52 | 667 right, and nine below |
| Two years of daily imports | 74faeb5c | Stopped on day 258, with no reason needed so far |

| Case | Why |
|---|---|
| `cache-tiers-hang-short-play` | [A bug](bugs/luck-walked-every-path.md), since fixed |
| `written-yaml-over-limit` | It ran out of its 17 s, and passed when it was run again. |
| `runs-evict-each-other`, `finished-runs-fill-worker` | They ran out of their 17 s twice, at a load of 100 to 150. |
| `polling-starves-runs`, `explain-plays-the-unsealed-rest` | They could not set themselves up at that load, twice. |
| `newer-forwarders` | As [below](#the-four-other-cases) |
| `chance-floods-meet`, `freezes-outgrow-budget` | They were not run, for the reasons below. |

## The examples

| Example | Model 6 | Model 7 | Most unknown users, in both |
|---|---|---|--:|
| `rsa-to-ecdsa`, and the three plans of `record` | `go` | `go` | 0 |
| `halvard` with `users_failing: 2%, after: 72h` | `go` | `go` | 683,719 |
| `halvard` with its own limits | `no-go` | `no-go` | 683,719 |
| `emergency`, `walk` | `no-go` | `no-go` | 0 |

## The four other cases

| Case | Why |
|---|---|
| `newer-forwarders` | It fails, and [we hold it to be wrong](bugs/knot-kept-an-early-key.md). Two separate checks in the lab came to that. |
| `distant-replicas-lose-their-leader` | It fails, as before. Replicas on several continents are still to be built. |
| `chance-floods-meet` | It takes over ten minutes, as before, and its own limit of 15 ended it on the crowded machine. |
| `freezes-outgrow-budget` | It cannot set itself up: its first rehearsal times out, also on an idle machine and with 2c2f673d. The load was first blamed, wrongly. See [its replacement](freezes-on-a-budget.md). |

## What it cost

The source grew from 162,373 lines of Go to about 164,900, counting the tests' harnesses but not the tests. The gate's search and the imitated timers went, but nearly every other fix added more than it replaced. `sensitivity` of a `go` whose overload is played takes [nearly three times as long](sensitivity.md).

## What went wrong on the way

- A property test of gaps had its changes moved from noon to midnight, which hid a false `validates`. [That was undone](trying-gaps.md), and the bug fixed.
- The first rule for timers brought two false `go`s of its own, which [a second check found](trying-timers.md).
- Fixes that passed their own packages' tests broke others: a repeated promise, a sample's columns, and [the cost of a course](bugs/each-course-drew-them-all.md). Only a whole run of CI showed those.
