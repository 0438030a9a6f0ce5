# When less evidence makes a random life validate

`TestWithholdingAnyLifeGivesNoBetterVerdict` complains of about one population in 600. Fourteen were traced, by withholding one resolver at a time and by correcting its observation.

| Cases | Why |
|---|---|
| 901182 | [A helper dropped a newer key](bugs/helper-dropped-newer-key.md). Fixed. |
| 901733, 912038, 8202415 | A helper's keys pass for the image. The observation is sound, since `import state` writes the same. [Fixed](bugs/look-put-helpers-key-in-image.md). |
| 900768, 902910, 911695, 911891, 8202075 | The observation is false: it does not show a hold-down that was running. |
| 902712, 8200371, 8200877, 8201072 | The whole life leaves open whether the resolver has a key, and the observation says. That is more evidence: with the whole life beside it, the verdict is `validates` too. |
| 911261 | A cache that loses fragments starts below a systemd-resolved, and its client is `unknown`. Below an opaque cache, or without the loss, the client validates. A [known issue](../README.md#known-issues), for which [one fix failed](bugs/opaque-cache-hides-a-slow-start.md). |

Ten more were traced later. Five of them no longer complain.

| Cases | Why |
|---|---|
| 7100239, 7100909 | The observation is false: it shows a key as stored that a BIND had only from its image. |
| 7100716, 7200431 | The whole life leaves a repair open, and the observation shows it. |
| 7100222 | An observation cannot show a helper's hold-down, so that starts again. This errs to the safe side for the key. But the helper restarts the resolver on another day, and a restart fails it while its cache is down. [Fixed](bugs/observation-moved-a-helpers-restart.md). |

`TestRareLivesGetNoBetterVerdictFromLessEvidence` plays 901182 as drawn, and the five with a hold-down with corrected observations. They pass. The random test still reports all but the first. Its records show no hold-downs, and an excuse for observed resolvers could hide real bugs.

Since [a Knot may have forgotten an early key](bugs/knot-kept-an-early-key.md), its whole life leaves that key open, and an observation that the test makes up settles it. That too is more evidence. Of 700 cases from 9300000 on, the three complaints are all of this kind: 9300092, 9300369 and 9300618. In each the whole life is `unknown`, and does not fail.

880007 and 880016 are of that kind too. With the Knot's early key taken away, and with `born: 0s` so that it keeps it, the whole life validates in the phase in question. So the observed one is right, and the whole life's `unknown` is only cautious.

Of 1,200 cases from 7100000 on, six complain. Three are in the second table. 7101010 is a false observation: a cache's running hold-down is not shown, so the cache fails, and its client falls back to a frozen site whose set it can still verify. It passes once corrected. 7100190 and 7100736 have an `unknown` whole life below a Knot with an early key. With that key taken away, and with `born: 0s` so that it keeps it, the whole life validates in the phase in question. So it is only cautious.

741000269 was the same for an Unbound with an early key, which validates in that phase either way. It no longer complains, since its observed life is now `unknown` too.

8800008, 8800214, 8800294 and 8800354 were only read. In each the whole life is `unknown` and does not fail, and a cache or the resolver has a key before it is published: a Knot in three, and an Unbound in the first.
