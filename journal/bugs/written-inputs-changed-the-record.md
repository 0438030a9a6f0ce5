# Amending with the written inputs changed the record

**Found by:** the property test of `amend --dry-run`, which ends each record by amending it with the files of `journal --inputs`.

**How it showed.** After any update, the unedited files saved an amendment. For a resolver known by a signal they also added a candidate, and so could change its verdict.

**Cause.** The written rows are derived from a resolver's registered row and its facts. `--population` registered them as if the operator had stated them, and then applied the same facts again.

**Fix.** A row that equals the written one leaves its resolver's record as it is. If all rows do and the groups are the same, the population is the stored one.

**A wrong guess.** That a written row reads back cell for cell. A derived `site: null` comes back empty, which one of 150 records showed.

**Not done.** A row that is edited is still registered whole, with its derived cells. Taking only the edited cells would pair one look's date with another's keys. The dry run shows what such a row comes to.

**Tests.** `TestADryRunSaysWhatTheAmendmentThenDoes` and `preview.txtar`.
