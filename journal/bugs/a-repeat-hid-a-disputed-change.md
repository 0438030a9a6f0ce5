# Of two values with one date, only one had a past

**Found by** tracing a random history that validated only after an upgrade. No upgrade was needed.

**How it showed.** A host ran BIND on day 23 and Knot on day 44. That change may have cost it its hold-down, so it was `unknown` from the switch on. One more row, with BIND on day 44, made it validate.

**Cause.** Each value became a candidate, but the candidates share one `settings_before`, which went by the value that sorted last. After a later date the other value left only a veto up to that date.

**Fix.** For each disputed value, the record as that value would have it is a forecast for good (`facts/disputes.go`). A later look clears it as it would without the dispute, and a retraction ends it.

Each of 1,500 random histories was run with one value, the other, and both:

| Of 7,500 verdicts with both | Validate although one value does not | Fail although one does not |
|---|--:|--:|
| Before | 192 | 510 |
| First try: the value that is a change counts | 230 | 218 |
| A forecast for each | 0 | 510 |

A second seed had none either, and one needless `unknown`. The first try failed because to stay broken is as harmful as to change.

**Test.** The seeded `TestTwoValuesOfOneDateValidateOnlyIfEachDoes`.

**Cost.** One more derived row and forecast for each disputed value, and none without a dispute.

**Still open.** Before a later date, both values can give `fails` where one alone is `unknown` (`TestTwoValuesOfOneDateFailOnlyIfEachDoes`).
