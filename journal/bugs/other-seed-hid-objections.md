# Another seed's figures hid the gate's objections

Found by: using the console in Chromium, on a real rollover with five seeds, of which one fails the switch and two the revocation.

**How it showed.**

- The overview and `report --html` had the gate's objections only on the first seed. The one-page record never had them.
- *Owners* did not name the owner who made the forecast a `no-go`, and that owner's resolver "validates in every phase so far, and in the forecast". Both were true of the seed in view only.
- The console opened on the worst seed, and `report` on the first.

**Cause.** The view took the other seed's whole report, and copied back the fields that somebody had thought of.

**Fix.** The other way round: `Report.WithFiguresOf` keeps the run's report, and takes only the phases and users from the seed. So a new field is shown on every seed. `report` uses it too, except under `--json`, whose `seed` and `phases` scripts rely on. Pages about resolvers say what each seed that decides another phase shows, and `owners` and `explain` name those seeds.

Opening the console on the first seed would also have made the two agree, but then a `no-go` would stand over figures in which nobody fails.

**Tests.** `TestEverySeedShowsAllThatTheReportSaysOfTheRun`, `TestEveryViewOfSeveralSeedsAgrees`.
