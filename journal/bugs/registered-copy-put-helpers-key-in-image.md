# A registered copy put a helper's key into the image

**Found by:** sending the import of [the last fix](look-put-helpers-key-in-image.md) in every other way.

**How it showed.** An Unbound loses its state at each restart, and has a daily `unbound-anchor`. Its files were imported with K2 and without a date. As an update to a known resolver that was `unknown`. As a registered row, or as a new resolver in an update, it validated. So did a row with `state: lost` and no `anchor_refresh`, although its file of fixed anchors had the header of `unbound-anchor`.

**Cause.** A registered row was derived only if it was a signal, and only a later row counted as having no date. The importer read that header as a comment.

**Fix.** Any copy without a date gets the same rule, so a registered copy with a helper is derived too. If nobody has given the helper, the importer adds the candidate that the file's new keys go with the state.

**Afterwards.** That needed `state: lost` at the import, so [a mark replaced the candidate](later-lost-state-kept-a-helpers-key.md).

**Tests.** `TestACopyWithoutADatePutsNoHelpersKeyIntoTheImage`, `TestAHelpersFileIsNotTakenForTheImage`.
