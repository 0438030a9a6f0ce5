# Telling a gap from chance

**Problem.** `observe` sets the share of sources that signal a key beside the share that the run forecasts, on each of up to 2,000 days.
The two never agree exactly, and an operator needs to know when to worry.

| Option | Result |
|---|---|
| A fixed margin, such as 5 points | Means nothing for 20 sources, and hides a real gap among 20,000. Not built. |
| A binomial test against the forecast's share | Takes the forecast as exact. Ten resolvers that all hold a key forecast 100%, and then one source without it has a chance of zero. Not built. |
| Fisher's exact test on both samples, at 1% for each day | Over a long log some day fails by chance: 100 days and two directions allow up to two false gaps. Not built. |
| The same, with the 1% divided among all days, keys and directions | **Chosen.** The same sources signal every day, so the days are not independent, and Bonferroni's rule does not need them to be. |

`TestChanceAloneRarelyMakesAGap` draws 100 days of 400 sources beside 2,000 resolvers. With equal shares of 90% it allows a gap in at most
3 of 300 comparisons, and it finds 83% and 96% in all of 50.

**The forecast is a range.** A day on which hold-downs end has no one share, and neither has an opaque resolver. So each day has those that hold
the key throughout in every candidate, and those that may hold it at some time, and the signals are tested against the nearer end.
Between the two, nothing is claimed.

**Where the forecast comes from.** A report knows who trusts what only at a phase's end. A checkpoint for each day would pass the limit of 64 steps,
and storing daily counts would still not name the resolvers that contradict their forecast. So every resolver is replayed under the sealed cut-offs,
as `explain` does for one, and only its changes are counted.

**On the public signals** (SIDN's RollRollRollYourRoot data) beside `examples/root-2018`:

| Day | Sources | Signal KSK-2017 | Forecast | Gap |
|---|---|---|---|---|
| 2017-08-10 | 1,162 | 13.1% | 9.0% to 37.1% | no |
| 2017-08-12 | 1,203 | 77.6% | 94.0% | below |
| 2017-09-25 | 1,442 | 94.1% | 94.0% | no |

The last row is no test, since the example was fitted to it. The second is a real miss: real resolvers took up the key more slowly than the model's.

**What the test cannot do.** It treats sources as a random sample, which they are not. It says that chance does not explain a gap, not that the
forecast is wrong, and every output says so.
