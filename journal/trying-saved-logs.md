# Trying the fixes of saved logs and jumps

Four faults were found or confirmed: [old logs](bugs/old-log-lifted-a-lag-of-shares.md), [foreign tags](bugs/foreign-tag-passed-for-a-key.md), [posted findings](bugs/another-log-answered-for-a-posted-finding.md) and [files of strays](bugs/file-of-strays-hid-a-jump.md).

## What held

- 100 drawn records on the real program, with logs, captures, updates and repeats, on one seed or three. 2c2f673d began about half. An oracle kept each address's last signal and the last capture. The lag and the jump always agreed with it, and no repeat added an entry or changed the seal.
- In each, the dry run of the next step, `switch` or `revoke`, had the report's `signals`, `watch` and `objections`, on its planned date and on another.
- 60 days of logs and dated updates, half of them by 2c2f673d, needed no reason.
- The fault test's clerks post findings without logs, and `TestBooks` and `TestFacts` pass unchanged.
- That `watch` needs an authoritative answer was checked only by reading: all replies pass the one test in `parseReply`.

## The order of the writes

`TestEveryOrderOfWritesGivesTheSameObjections` had come to compare only after the posted logs were saved. That was weaker than needed. It now also compares before, and leaves out one objection, in records with an update: a posted finding cannot be checked again after one.

With `-records 250`, four records fail (61, 85, 88 and 176), as they did before these fixes. A lack that is saved before `updates: manual` stays a lag, since no amendment lifts one. After it, the forecast has the lack, and there is no lag. The amendment needs a reason in both orders.

- Lifting the lag would break the rule that only evidence does.
- Counting every expected lack would count those users twice, in healthy records too.
- Comparing each log with every forecast that the run has had is a search, with a simulation for each amendment.

So it stays, on the safe side, as `TestALackCountsAlikeBeforeItsForecastAndAfterIt`.
