# Guesses that are wrong together

## The problem

`sensitivity` varies one guess at a time. The tutorial's `go` lasts until routers take 57 days, or only 82% update. But 53 days with 88% already loses it. A grid over five guesses of ten values is 100,000 rehearsals.

## The decisions

- **A Latin hypercube.** Each range is cut into as many parts as there are draws, and each is used once. That is even in every single range, and for a share it errs no more than independent draws do. So Wilson's interval is given, which errs to the wide side. A Sobol sequence would be more even in pairs, but has no simple interval.
- **An axis's draws depend on the seed, its name and their number.** Adding a guess leaves the others' values alone.
- **Values are round only with a stride.** At first a range took the coarsest of day, hour, minute and second that gave it 20 steps, which [moved the share](bugs/a-sweep-answered-another-question.md). Equal draws share one run, and count as often as they were drawn.
- **Draws are a sweep of their own,** named after their files and what was drawn. A grid's sweep gathers every variant that was ever tried on those files, which would spoil a share. The board's page finds the draws by the first part of that name.
- **The console shows no share until all draws are decided.** The quick ones are mostly those without overload.
- **The mildest draw is the one that is least over its limit.** The nearest to the stated guesses would need a distance between days and shares, and a guess may be a distribution.
- `--screen` is refused, since the percentiles would lack the harm of overload. So is `--phase`: see [what draws hid](bugs/draws-hid-their-ranges.md).

## Checks

In `draws.txtar`, 46 of a grid's 100 variants are a `go`, and 200 draws must have that within their interval. One run at a time gives the same JSON.
