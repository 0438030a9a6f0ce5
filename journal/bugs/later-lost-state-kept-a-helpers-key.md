# A state that was later said to be lost kept a helper's key

**Found by:** trying what [the last fix](registered-copy-put-helpers-key-in-image.md) left open, on the real program.

**How it showed.** An Unbound's `trust-anchor-file` had the header of `unbound-anchor`, and both keys. Imported with `--set state=lost` it was `unknown` after the switch. Imported without, and then updated with `state: lost`, it validated.

**Cause.** The importer weighed the header against the state that it had been given, and kept no trace of it.

**Fix.** The importer only records what it saw: `anchor_refresh` in `assumed`. Deriving a row makes it opaque if that is open and its state may ever be lost, in whichever order the two came.

**Rejected.** Writing a made-up `anchor_refresh` would use the existing rules, but its timer could then repair the host. Always adding the candidate would doubt hosts that keep their state.

**Cost.** Such a row has no candidates, so it is `unknown` before the switch too. Rows that an earlier release imported lack the mark, until they are imported again.

**Afterwards.** Two ways still validated on the real program: a Knot that only reads such a file, and any import without `--plan`. Every reader of a file of fixed anchors now marks it in one place, and without a plan any key may be new.

**Tests.** `TestAHelpersFileIsMarkedForAnyProgramAndWithoutAPlan`, `TestAHelpersFileIsInDoubtWheneverTheStateIsSaidToBeLost`, `TestAHelpersFileIsNotTakenForTheImage`.
