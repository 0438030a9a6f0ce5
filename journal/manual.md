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

**Result.** About 28,000 words by `wc -w`, which counts each bar of a table as a word. What is left is mostly fields, routes, limits and promises that scripts rely on, so the aim is missed by that count.

**Wrong guess.** I expected to find many special cases that no longer exist. I found none in `docs/`, and only a few in the help and the notes in the tree.
