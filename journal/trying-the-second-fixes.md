# Trying to break the second round of fixes

Somebody who had written none of them tried three open leads, and the fixes that the authors of the other `trying-` pages had made themselves. All was on the real program, but for the two fixes of the play.

## What broke

| Tried | Result |
|---|---|
| An Unbound without `born`, and an early key | [A false `go`](bugs/unbound-kept-an-early-key.md) |
| `state: lost` after an import | [A false `go`](bugs/later-lost-state-kept-a-helpers-key.md) |
| A hold-down that begins late | [A false `validates`](bugs/late-hold-down-went-by-its-hour.md), under a frozen root. A cache's fault alone gave none. |
| A late copy of a promise | [Three false `go`s](bugs/copy-of-a-promise-brought-it-back.md) |
| Rows that do not say what was stated | [An open gate](bugs/unmarked-rows-passed-for-observations.md), beside a row that does |
| No runner for an unsure key | It hid [the real cause](bugs/runner-came-into-doubt-unseen.md), a clipped date. |

All six are fixed. Nobody else has tried to break those fixes.

## What held

- **Users at their most.** 23 records cut a failing bank's users or diluted them: dated, to zero, by a draw, by a move, by a new population, and with a reason at a reversible step. That came before, after and with the bad news. Each needed a reason, and a healthy recount needed none.
- **`--force`.** A backup and an export were kept against an older journal and against a fork with more entries, and a backup also through a link. Only a file of another kind is replaced, such as a backup by an export.
- **A lost journal.** None began again without `nodes/`, whichever of `members/`, `layout.json` and `cluster.json` had gone too.
- **`cluster add`.** Its noted port was a stranger's, the joined node's own, another role's, or no address. It was also killed at three moments. Each time there was exactly one newcomer.
- **An older look at a dated row.** Five kinds of look, for three programs and two dates, erased no failure.
- **A forwarder that nobody identified.** In 13 orders of copies and rows, the switch never became a `go`.
- **One drawing for a resolver's courses.** It had no fault, and now has two tests. 200 fresh plays with the most load equal the plain scheduler.

These were only read: foreign tags, posted findings and files of strays. The second fixes of the console, the importers' policy zones, BIND's pause, stolen keys and the carry-over were not tried.

## The long checks, again

These ran after the last change of the model's rules, on a crowded machine.

| Check | Result |
|---|---|
| 30,000 fresh cases against the plain scheduler, from 281000000 | Equal |
| Changes between two dates, seeds 92002 to 92011 | No false `validates`; at worst 0.91% needlessly `unknown` |
| 252 fresh scenarios of Unbound, BIND and Knot on Debian 12, `--seed 280109` | No missed failure; 228 agree and 20 are lucky. Four fail in another way, or less than the model says. |
| 320 outside cases about verdicts, imports, history and the gate | All right but `newer-forwarders`, as before |
| `halvard` at 2% | A `go`, with the same counts in every phase |
| 300 records with amendments of every field, from 50000, after the gate's fix | No gate open in the 233 with one that is not routine |
| 730 days with three imports and a log on each, after the gate's fix | No reason needed. It took 19 minutes against `rollcall up`. |

Without a cluster, as the test runs by itself, that daily record was given up on day 410. It had taken half an hour, each day took about ten seconds by then, and the process held 4.7 GB.

## What went wrong on the way

The first change of the model landed after the short tests alone. Two long ones then failed: one for [a real cost](bugs/late-hold-down-went-by-its-hour.md) of the rule, and one for scenarios that needed `born`.
