# A pause of validation erased the stored state

**Found by:** dated rows that turn validation off and on again, held against a real Unbound.

**How it showed.** An Unbound that had learned K2 came back from a pause with K1 alone, and failed for good. One that was stuck on K1 was cured by a pause and a new image, which a real one ignores. That was a false `validates`.

**Cause.** Each change of `validation` seeded the anchors from the image, or from the last observation. The lab emptied the state folder at the same moment, so it could not disagree.

**What the programs do.** The lab now leaves the folder alone. K2 is published on day 10, and signs alone from day 60.

| Validation is off | Unbound 1.17, 1.22; BIND 9.20 | Knot 5.6, 5.7 | BIND 9.18 |
|---|---|---|---|
| Days 50 to 70 | validates | validates | fails |
| Days 15 to 55 | validates | validates | validates |
| Days 15 to 65 | validates | fails | fails |
| Days 68 to 76, stuck on K1, with a new image | fails | fails | validates |

We had expected every program to keep its state. BIND 9.18 does not, so the old rule was right for it alone.

**Fix.** A pause sets the state aside, and its end brings that back, with the installs and added keys since. A state that was observed meanwhile replaces it. The setting `after_pause` has the exception.

Neither BIND is the worse in every row. So the profile `bind` keeps its state if its image has a signer as the pause ends, and doubts the other keys until a set verifies without them. Otherwise it keeps only the keys of both. Always to do the first left it `unknown` where 9.18 fails, and always to do the second would fail it where both releases validate, as in the second row.

**The same mistake elsewhere.** A promise to turn validation on ignored an observed state, and took the image. The end of a pause also undid the installs since the last observation of fixed anchors.

**Tests.** `TestAPauseOfValidationKeepsTheStoredState`, `TestWhatHappensInAPauseReachesTheStoredState`, five known situations of the lab, and its generator.
