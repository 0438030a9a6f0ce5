# The first seed excused a lack on all

Found by: reading, and then a test.

**How it showed.** Two resolvers with 80 users each have fixed anchors on half of the seeds, and the limit allows 100. Seed 5 has the first failing and seed 8 the second. A log showed the first without K2. That was a lag with seed 8 alone and none with both, although seed 8 then has 160 users failing. So it was for a jump.

**Cause.** The margin is the least of all seeds, but whether it has counted a resolver already was asked of the first seed alone.

**Fix.** The gate compares the logs on each seed until a lag stands. Of a further seed it takes only the lags of registered resolvers, so the false alarms of the shares do not add up. A jump is as forecast only if its source fails on every seed.

| Option | Outcome |
|---|---|
| Count every lack, whatever the forecast | Rejected. A resolver that is known to be stuck would count twice. |
| Skip the further seeds if nobody lacks a key | Not built. In a real log somebody always does. |
| Let `observe` compare on all seeds | Not built. It would replay everybody for each seed on the operator's machine. |

**Tests.** `TestALackCountsOnEverySeed` and `TestAJumpIsAsForecastOnlyIfItIsOnEverySeed`, seen to fail before. Their first versions passed without the fix, since on their first seed nobody failed.

**Cost.** A review takes one forecast and one comparison for each seed. With 500,000 resolvers, 5 seeds, a log of 100,000 and no cluster, on 32 cores, `observe --save` at the gate took 1.1 to 2.0 s for 0.4 to 0.8, and 13 to 17 processor seconds for 2.3 to 3.1. An update of one row took 14 to 17 for 5.4 to 6.3. A coordinator keeps up to 16 forecasts, as its memory allows. A record with several seeds and a saved log needs a coordinator for its seal even if it was never amended.

**Left.** A lag on a further seed that only news from after the step has lifted does not count. A jump is weighed with the first seed's users.
