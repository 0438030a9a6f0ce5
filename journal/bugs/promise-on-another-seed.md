# A promise that only another seed needed called for no reason

Found by: a tester (operator's tools). It was in d138f83.

**How it showed.** A mend reached a resolver on seed 3 and not on seed 4. With `--seeds 3,4` the gate said that the `go` rests on promises, and with `--seeds 4,3` it did not.

**Cause.** Mends, drawn installs and the date of the last evidence were looked at on the run's own seed alone.

**Fix.** They are looked at on every seed.

The developer later found two more of the kind, both with a drawn `observed_at`: the present before which no mend may act, and evidence that was entered before its date.

**Test.** `TestAPromiseOnAnySeedCounts`, `TestEvidenceOnAnySeedDatesThePresent`.

**Cost.** An amendment of a real rollover that adds resolvers, or changes installs or mends, reads the populations once for each seed.
