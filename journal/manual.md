# What the manual keeps

**Problem.** The README, the changelog and `docs/` had 36,300 words by `wc -w`, against an aim of 25,000. Much of it used the code's own words, such as play, lottery, look, turn and short. Two pages had become logs of runs.

| Option | Result |
|---|---|
| Tighten every sentence | Not done. The text was already too terse, and explaining a term adds words. |
| Move whole pages to READMEs in the tree | Not done. It lowers only the count. |
| **Leave to the product what it says when it is needed** | Chosen. `check` explains each finding, errors name their remedy, and metrics describe themselves. `plan-file.md` went from 1,986 words to 1,340. |
| **Generate all profile settings into the JSON Schema** | Chosen. An editor completes and explains each, where it knew four. `profiles.md` shows the 19 main ones, and went from 3,569 words to 1,190. |
| **Keep only the rules that an operator can meet and act on** | Chosen. The finer ones are in the comments of `sim/resolver` and `population/facts`. `rules.md` went from 1,793 words to 1,010. |
| **State each figure once, as a range** | Chosen. [The single runs](runs-of-model-5.md) are here. The two pages went from 3,374 words to 2,140. |

**Result.** About 28,000 words by `wc -w`, which counts each bar of a table as a word. What is left is mostly fields, routes, limits and promises that scripts rely on, so the aim is missed by that count. Without the tokens that have no letter or digit, it is 25,200.

**Wrong guess.** I expected to find many special cases that no longer exist. I found none in `docs/`, and only a few in the help and the notes in the tree.

## A first reading

A model that had seen neither the code nor the design followed the manual from a fresh clone of 9404e917, on three cores.

| Followed | With | Result |
|---|---|---|
| The tutorial, and the guides to plans, imports, remedies, the record and audits | The examples, then its own plan and inventory | Every output was as shown. |
| The guides to a cluster, its members and recovery, and the HTTP example | `up`, and `serve` processes on loopback addresses | Adding, removing, moving, rotating, approving, restoring and recovering three lost disks of five all worked. |
| Importing traffic, and watching | Three NSDs, three Unbounds and a zone from `dnssec-signzone`, on loopback | It found the stale site and the stranded resolver, and the gate named each. |
| Testing a device | An Unbound under libfaketime | All four findings were right, in 42 s. |
| The package | `dpkg -x`, outside the checkout | The README's example printed the README's figures, in 31 s. |
| The worked examples of the concept pages on overload, hold-downs, the CD bit, large replies and `except` | Plans written from their words | All held. |
| One verdict, the add hold-down and one exchange of the play | The architecture page | Every name that it gives exists. |

It did not start the systemd units or upgrade a cluster, and read the console only as HTML.

| Found | Mended by |
|---|---|
| The guide to remedies began from a run and a group that no reader has. After the tutorial, its `explain`, `branch` and both sweeps failed. Its test passed, because the test's scene supplied what the page did not. | Going on from the tutorial, in the page and the scene |
| Its advice to compare with `--at-end` showed 180 users repaired in a switch that went from `no-go` to `go`. | Making that the second choice |
| Nothing said how people connect to a cluster of many machines, or to a restored one, or which ports to open. | Three sentences |
| "Keep the limits", which `init` leaves out; "Clear the departure", which left the traffic's standing; a failed switch that became `undecided` without a word | Saying so |
| The cut had lost that a worker serves metrics only with `--listen`, `/livez`, `journal --report` and `--upstream ADDRESS=sound`. It had also narrowed a rule of the gate, so a checkpoint that closed the gate looked like a bug. | Putting them back |
| The trace skipped `conclude`, `blameUntrusted`, `Record` and `Store.promote`, and the play had no way into the code. | Naming them, and a trace of one exchange |
| `software: unbound 1.19.3` was answered with "did you mean unbound-1.17", which behaves otherwise. | Listing the program's profiles |
| The package had the released version's number, and three dead links. | A new number, and no links to files that it lacks |

## Ten questions

A model that had seen neither the code nor the design answered ten questions from the README and `docs/` of 21e56846. It read the concepts, four guides and most of the reference straight through, so it says little about how quickly a page is found. It then tried each answer on that commit's program, with small inputs.

| Question | Its answer from the manual | On the program |
|---|---|---|
| 1. May `revoke` be saved if a later forecast is `undecided`? | Yes, with a reason. Easy to find. | Right |
| 2. Which of four amendments need a reason? | A looser limit and another group do, and a scan and a moved date do not. Easy. | Right |
| 3. What removes a lag? | Only a later log of half the size, observations, or a corrected tag. The rule was in the guide to `watch`, the gate's page said that no amendment lifts a lag, and `inconclusive` was not defined. | Right. An amendment that brings observations does lift the lag of named resolvers. The corrected tag was not tried. |
| 4. Does a reason or an approval open the gate while resolvers are `not-computed`? | No. Easy. | Right, with the only worker paused. The approval itself is refused. |
| 5. A scan contradicts a promise. | The key is missing from the scan on, and the owner is `contradicted`. For the days between promise and scan it guessed `unknown`. | **Partly wrong.** The resolver fails on those days too. |
| 6. An Unbound without its anchor file | It is `unknown` in every phase, which was a guess. So are its clients, unless they fail by themselves. | Right. But the guide's advice to give the field in `--owners` does nothing in this case. |
| 7. Seen without the key before the switch, and with it after | It validates if RFC 5011 explains the key, and is otherwise `unknown`. The page of rules said `unknown` without that exception. | Right, and the page of rules was wrong. |
| 8. Why did the play end? | The run could be no `go`, and the budget was spent. Start a new run with `--play-all`. Easy. | Right |
| 9. Which queries are dropped at twice the capacity? | A random half, and a thin `go` is played again with other drops. Easy. | Right for the drops. A `go` on a lucky draw of drops was not sought. |
| 10. `fails` and `trusting` after the play's end | `fails` is a lower bound. Nothing was said of `trusting`, and it inferred the same from a line on `explain`. | Right, but **not from the manual**. Of 5,000 Unbounds that might have learned the new key, none counted as trusting it. |

So eight answers were right and stood in the manual, one was partly wrong, and one was an inference. Each gap is now closed on the page where it looked first.

**Also tried.** The worked examples on margins, luck, timers, the hold-down at the switch, the CD bit, capacity and `size`, connections, turns, lags that add up, a pause of validation, slipped promises, retractions and the stolen key all held. Four things were missing or wrong:

- A checkpoint, which it recommends for ending a doubt, is not routine.
- The guide to a stolen key said that exposure counts only once you add `users_exposed`. It counts by default.
- An amendment may add a site. The plan's page said so, but the journal's list of what may differ did not.
- Of two imports with one date, an opaque one gives way to one that was understood. So a host that an update of 2c2f673d brought goes on validating if it is imported again under its old date, although the new import doubts it. That was [a bug](bugs/copy-of-one-date-cleared-a-doubt.md).

**What moved.** The rules for crews, faults, sweeps and the review of saved logs went to `internal/cluster/README.md`, and each program's habits as a cache or forwarder to the resolver's notes. The needless refusals got a page, which says what an operator sees and what to do.

**The count did not fall.** The moves took out about 1,200 words, and the new page, the answers and their examples put about as many back. Little was said twice: most repeats are one sentence and a link. What remains is mostly fields, formats and rules that decide a verdict.

## Ten more questions

Another model, also new to the project, answered ten others from the README and `docs/` of 7d1eaeb1, and wrote the answers down before it read anything else. It too read thirteen pages straight through, besides the README. It then tried each answer on the program of 21e56846.

| Question | Its answer from the manual | On the program |
|---|---|---|
| 1. Does an approval outlast one more scan? | No. Easy to find. | Right. A scan that repeats an earlier one leaves it, even with a new note. |
| 2. Corrected users turn a `no-go` into a `go`. | It is a turn, and needs a reason. Easy, but the glossary said that a routine amendment needs none. | Right |
| 3. A limit is tightened and put back. | A reason is needed. It had to assume that "looser" is against the last value, and not the first. | Right, even where both limits give a `go` |
| 4. A `go` rests on a promise. | The report says so, and the step needs a reason. Easy. | Right |
| 5. Two scans come in the wrong order, and one is taken back. | The order changes nothing. `--retract` is not routine, which was on another page. | Right, with equal digests. The retraction itself also needs a `--reason`, which its answer left out. |
| 6. A resolver signals only the old key. Save the log, or import it? | Saved, it is a lag if its users exceed the margin. Imported, it is `unknown`, and it guessed `fails` for a signal after the switch. **Hard:** four pages, and none had both uses. | Right, with signals of four dates. The guide's advice to give `updates` does not clear such a resolver. |
| 7. Two of three candidates validate. | `unknown`, with all its users. Easy. | Right: `undecided` with 5,000 users, and a `go` with less margin with 500 |
| 8. Was the load of all 2 million counted? | No, and a `go` can rest on the sample. That was **an inference**, against "no verdict rests on an estimate" and a like sentence in the reference. | Right. But **the manual was wrong** that `--play-all` makes the load shown exact. With and without it, `needed` was 8,367 and `peak` 2,672, where a play with drops counted 3,037 in that second. |
| 9. No limits, and months of overload | `undecided`, played up to a budget whose size it did not find. | Right. The command exits 0, although the reference has 3 for a phase that is no `go`. |
| 10. One of a forwarder's two caches fails in a storm. | Unbound and BIND validate. A dnsmasq fails, though it was not sure that it is not `unknown`. The README's "gets the worst of them" suggested that all fail. | Right, in either order of `upstream`. Knot and PowerDNS validate. systemd-resolved fails too, which only a row of the profiles implied. |

So no answer was wrong. Five rested on a plain sentence, and those to 3, 6, 8 and 10 in part on a guess, while that to 5 was incomplete. The pages now say each of these where it looked first, and the page on evidence has a table of the two uses of signals.
