# Draws hid, misworded and misplotted their ranges

**Found by** trying `sweep --draws` on a running cluster, through the command line and the console's form.

| How it showed | Cause | Fix |
|---|---|---|
| `users=1,000..5,000` gave "100% go", and the board's page said "from 1,000 to 5,000". It had drawn from 0 to 5. | A comma separates values. A grid shows the values that it tried, and draws did not. | Draws take one range or one list for each guess, and every output says what was drawn. |
| The board's page said `limits.users_failing from 50%` for a limit that was set, and split a group's name at its space. | It replaced characters in the typed text. | The ranges are kept one to a line, and one function words them from the parsed axes. |
| The console plotted every drawn date at the left edge. | It parsed the shown value as a shift, but that is a date. | Each draw keeps its place on each axis. |
| With `--phase`, the "mildest" draw was the worst, with "0 users at the limit". | It ranked by a phase that decided nothing. | `--phase` is refused with draws. |
| `sigma=0.2..0.8` became `79%` and was refused, and `0.5..1.5` was no range. | Every decimal was read as a share. | A range without `%` is of plain numbers. |

**Tests.** `draws.txtar`, `TestTheFormDrawsAndPlotsEachDraw` and `TestValues`.
