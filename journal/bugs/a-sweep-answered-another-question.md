# A sweep answered another question than was asked

**Found by** scripts that typed numbers as the reports print them, and that held the interval of draws against a known share.

| How it showed | Cause | Fix |
|---|---|---|
| `--vary users=1,000,10,000` tried 1, 0 and 10 users, and was a `go` throughout. | Every comma separated values, although files take it for a mark of thousands or decimals. | A list is refused where a comma reads better as such a mark. That covers `--at`, `--seeds`, HTTP and the console's form. |
| 5% of a range was a `go`, and 1,000 draws said "between 7% and 12%". | A range had about 20 round values, and both ends counted in full. The interval covers only sampling. | Without a stride, a range is drawn in its finest unit. |

**Options for the comma.** To read thousands would change `100,200`, and to refuse every comma before three digits would break it. So a lone `1,500` is still two values, which the table shows. Seeds come in any order, and the first rule refused `42,123,7,999`. Among them, only a leading zero counts.

**Options for the draws.** A wider interval needs the number of places at which the decision turns, which nobody knows. Steps that grow with the draws still put every date at the same few hours.

**Tests.** `TestACommaWithinANumberIsRefused`, `TestTheIntervalOfDrawsHoldsTheShareOfTheRange`.

**Cost.** Draws of dates, durations, shares and decimals no longer repeat, so N draws are N rehearsals unless the range has a stride. `0,5%` must be written `0%,5%`.
