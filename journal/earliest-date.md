# Searching for the earliest date

**Problem.** Find the earliest date of a step at which every phase is a go on every seed, in few rehearsals.
Plain bisection needs about ten, but is right only if every date after a good one is good too.

**How we knew that it is not.** We swept `switch` in the Halvard example, cut to a hundredth (20,000 resolvers), in
strides of 20 days on two seeds, with a limit of 1.5% (27,921 users). Users failing or unknown at the limit, on the worse seed:

| Switch | Users | Decision |
|---|---|---|
| 2028-01-03 | 33,915 | undecided |
| 2028-01-23 | 26,781 | go |
| 2028-03-03 | 22,656 | go |
| 2028-03-23 | 28,798 | undecided on one seed |
| 2028-04-12 | 19,701 | go |

The bump returns about every 91 days, the period of the ZSK roll, in whose overlap the response is 1,414 bytes.
A bisection that lands on 2028-03-23 answers with a later date, more than two months too late. One that starts by testing
the end of its range can find it failing, and conclude that there is no date at all.

| Option | Dates tried | Answer |
|---|---|---|
| Every date in order (`--exhaustive`) | 160 | 2028-01-16 |
| 16 probes from the early end, then bisect only the gap before the first pass | 13 | 2028-01-16 |

Both counts include the three dates tried past the answer. Plain bisection was not built.

**Choice.** The probes are the default, and the output says how many earlier dates were passed over. The search also
leaves out dates that break an RFC's wait before the step: a population in which nobody needs the hold-down would
otherwise make it recommend switching a day after publishing.

**What it still misses.** A passing window narrower than the probes' stride (71 days here). And its look ahead of 1, 7
and 30 days did not reach the bad date in March, so silence about later dates is no promise.
