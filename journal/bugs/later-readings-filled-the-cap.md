# The readings of later looks filled the cap on behaviours

Found by: the random tests of the future, on fresh seeds. Partly fixed.

**How it showed.** If a step raised the TTL, the phase before it kept its key and had another result. So it was for one input whose steps were late.

**Cause.** Whether a look has a worse reading depends on the plan up to its date, and each reading multiplies the behaviours of a cache's clients. Over 255, one that fails stood for all forecasts, in all phases. Three tiers down there were 97 under one TTL and 195 under the other.

**Options.**

| Option | Why not |
|---|---|
| Count every reading that a look could have | That is up to five for each look, multiplied for each cache. Ordinary clients of two observed caches could pass the cap. Not built. |
| Let the key cover the plan up to the last look, near the cap only | A manifest has neither that date nor the number of behaviours, and one resolver without a cache had 192. Every worker would have to draw all rows. Without that limit, every dated inventory would lose its reuse. Not built. |

**Fix.** The readings that begin last give way first, and the one that fails counts only from the first of those. Before that second, the resolver is judged as if there were no cap. It still stands for all forecasts if there are too many without the readings. No key changes.

**Numbers.** Of 1,081 pairs of plans with one key for the baseline, 29 differed in whether a failing behaviour stood in it, and now 2 do. Of the 33 inputs whose early behaviours differed before or after, 10 had two results, and now none has. Of 3,867 fresh pairs, 35 differ in their early behaviours, and 6 of those still have two results.

**Still open.**

- Three of the six have clients of three or four caches. These pass 4,080 behaviours while they are being multiplied, and one then stands for all forecasts. Two of the three had one result before the fix, since both plans were over 255.
- Two have a reading that begins before the step, and exists under one TTL only. That needs no cap.
- In one, a resolver has 32 own behaviours under one TTL and 64 under the other. I suspect `riskyFrom`, which reads later sets.
- Of 300 fresh inputs of the two random tests, seed 9930127 has two values of a site's `needed`, the same two as before the fix. I did not trace it.

**Tests.** `TestTheNumberOfLaterReadingsReachesNoPhase` and `TestOneThatFailsCoversEveryForecastThatIsLeftOut`. `TestNoLaterDateInARowLetsALaterTTLReachAPhase` is expected to fail.

**Cost.** Nothing below 255 behaviours. A resolver over the cap may now have up to 255 simulations, and so may its clients, where it had its own and one more. The random inputs have 4% more behaviours in all.
