# `owners` counted a forecast of a partial rehearsal

**Found by** a tester who compared the views of a run with several seeds.

**How it showed.** After `rehearse --seeds 1..6 --through publish`, `owners` looked at two phases on the first seed, and at all four on any other.

**Cause.** A seed's run takes no step, and forecasts every phase. Readers of records took that for the forecast of a real rollover.

**Fix.** `records.Choose` shows a forecast only of a real rollover. So `diff` and the console follow too.

**Test.** `internal/cli/testdata/whom_to_chase.txtar`.

**Cost.** On those seeds, `--phase` with a step that the rehearsal has not reached is now refused, as it is on the first.
