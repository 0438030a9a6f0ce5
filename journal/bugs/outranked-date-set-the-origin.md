# A date that no row showed set the origin

Found by: testers of the record and the play.

**How it showed.** After an update with an early date, resolvers that it never named had other verdicts than in a fresh run of `journal --inputs`.

**Cause.** All timers are drawn from the run's first date. That came from a bound in the manifest, which every fact lowered, even one that was replaced or left no date in its row.

**Fix.** The first date comes from the derived rows, which are what `journal --inputs` writes. The bound was kept to say which chunks to open, which was [wrong too](derived-date-missed-the-first-date.md).

**Test.** `TestAnUpdatedRosterHasTheFirstDateOfItsFiles`.

**Cost.** Each process derives the updated chunks once more for each new population.
