# An update lost earlier observations

Found by: the review of d138f83.

**How it showed.** A state file of July erased the outage that one of May had shown, and the switch became a `go` (second-look-erases-outage). So did a second look at a row with the default anchors (default-anchors-look-is-lost), and a correction of July's row (correction-loses-earlier-look). A candidate kept its own anchors under the date of a look that contradicted them (candidate-outranks-update). A row stayed opaque after its software was given (late-software-stays-opaque).

**Cause.** `seen_before` could hold only written, fixed anchors, and the model ignored it for RFC 5011. The list was shortened on the strength of the row's own observation, which may still be corrected. An update never looked into candidates. Blank software is stored just like `updates: opaque`.

**Fix.** Every observation moves to `seen_before`, with its `learned`. The model goes from each observation to the next, with the hold-downs that the next confirms. None is dropped, and a drawn value keeps its draws. What an update gives outranks the candidates' own values, except in one that stands for a forwarder. Software alone is refused for a row that may be opaque for either reason.

**What failed.** A tester broke the first fix in four ways. An image without a date was put over an install from before the start. A read-only resolver did not probe between two looks, so it never met its disk, and validated. An observation between two like it was dropped as needless, although each one undoes an install or an outage before it. And drawn values were dropped.

**Not taken.** Keeping only the trusted keys of an earlier state would have needed no new field. But a hold-down would then start again at each look, and healthy resolvers would be `unknown`. Marking blank software in the stored row would not help rows that are already saved.

**Tests.** `TestAnUpdateGivesWhatTheEditedInventoryWould`, `TestAnUpdateNamesItsOwnBadLine` and the scenario `evidence-states-seen-before`.

**Cost.** Entries of `seen_before` may have `learned`, which earlier releases cannot read. A row gains an entry with every new observation.
