# A later setting rewrote the past

**How it showed.** A host had validation off after the switch, and was imported again once that was mended. The switch then had no failure.

**Cause.** Only keys had a history. Of any other field, the latest value held from the origin on.

**Fix.** A derived row lists in `settings_before` each dated value that a later date has replaced, and the change is simulated like a mend. Its time is open, so the resolver is simulated with it at either end of the gap, and is `unknown` where those disagree. A change of the path does not restart it. The census had relied on fixed buffers to tell that TCP is idle, so it now takes one that changes for the smallest.

| Not built | Why not |
|---|---|
| Change at the later date | A host that got worse would validate in the gap, on a guess. |
| Two candidates of an opaque row | The clients of a cache would be `unknown` for good once its owner had mended it. They go by its worse values instead, so they can fail in the gap although that is open. |
| A whole behaviour for each period, which speaks only for that time | It would cover every field, but clients, load, records and tallies would each have to be spliced from several simulations. |

The other fields, and the clients, came [later](only-some-settings-had-a-past.md).

The random cases also found that a mend could stop a simulation for ever, by setting `repair_after` to none while a repair was due. That now calls the repair off.

**Tests.** `TestALaterSettingLeavesAnEarlierFailure`, `TestALaterSettingChangesNoVerdictBeforeTheEarlierOne`, `TestSkippingThroughChangedSettingsChangesNothing`, `TestARepairIsCalledOffWithItsSetting`, and `TestALaterWayOfUpdatingLeavesAnEarlierFailure`.
