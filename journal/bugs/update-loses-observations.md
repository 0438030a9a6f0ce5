# An update lost earlier observations

Found by: the review of d138f83.

**How it showed.** A state file of July erased the outage that one of May had shown, and the switch became a `go` (second-look-erases-outage). So did a second look at a row with the default anchors (default-anchors-look-is-lost), and a correction of July's row (correction-loses-earlier-look). A candidate kept its own anchors under the date of a look that contradicted them (candidate-outranks-update). A row stayed opaque after its software was given (late-software-stays-opaque).

**Cause.** `seen_before` could hold only written, fixed anchors, and the model ignored it for RFC 5011. The list was shortened on the strength of the row's own observation, which may still be corrected. An update never looked into candidates. Blank software is stored just like `updates: opaque`.

**Fix.** Every observation moves to `seen_before`, with its `learned`. The model goes from each observation to the next, with the hold-downs that the next confirms. Only an observation between two like it in that list is dropped. What an update gives outranks the candidates' own values, except in one that stands for a forwarder. Software alone is refused for a row that may be opaque for either reason.

**Not taken.** Keeping only the trusted keys of an earlier state would have needed no new field. But a hold-down would then start again at each look, and healthy resolvers would be `unknown`. Marking blank software in the stored row would not help rows that are already saved.

**Tests.** `TestAnUpdateGivesWhatTheEditedInventoryWould`, `TestAnUpdateNamesItsOwnBadLine` and the scenario `evidence-states-seen-before`.

**Cost.** Entries of `seen_before` may have `learned`, which earlier releases cannot read. Each row keeps up to two entries for every state that it was seen in.
