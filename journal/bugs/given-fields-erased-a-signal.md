# A field from `--owners` or `--set` erased what a signal showed

Found by: a tester (clients and connectors).

**How it showed.** A source that signalled K1 alone was a `go` once `anchors: K1 K2` was given. So was one with `state: lost` and `updates: automatic`, whose learned key passed for its image.

**Cause.** The row's `anchors` was the only record of the signal, and only the candidates split it into image and state. A given `anchors` replaced the first, and a given `updates` deleted the second.

**Fix.** Beside a given image the signal is written as `learned`. A given `updates` chooses among the candidates, and a single one becomes the row. `--set` refuses `learned`, `observed_at` and `seen_before`, and the table cannot move a signal's date. The split was not moved into every row, because a later `updates: manual` would then lose the signalled key. So an update to `updates: automatic` takes the split from the candidate.

**What the fix got wrong** (found by a tester, of imports and updates). A source with fixed anchors trusts only the keys in both its image and its state, so the split failed a healthy dnsmasq. Such a source now has just the signalled keys. Given `candidates` still replaced the split, and are now refused without `learned`. And an update took the split from any row's candidate, so that an undated copy's keys got the date of a look that lacked them. It now does so only for a row with `learned: none`, from a candidate without a date of its own.

**An answer by update dropped a hold-down** (found by the developer). A source signalled K1 alone ten days before the switch. With `updates: automatic` in the table it was `undecided`, but the same answer as an update made it a `no-go`. An update now also leaves the automatic candidates if one has a pending key (`TestNoCopyErasesALookOrPassesForOne`).

**No bug.** A source that is imported with that answer, and then again without it, is opaque again, just as the second import alone would be. The table is part of each import, and the answer as an update settles it again.

**Test.** `TestNothingThatIsGivenErasesASignal`, and `TestAnUpdateDoesNotPutASignalledKeyInTheImage`.

**Cost.** Those settings are refused. A source that is said to be automatic stays opaque while a hold-down may be running. The importer cannot see the population's own profiles, so give `updates: manual` for one that does not follow RFC 5011.
