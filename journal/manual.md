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
