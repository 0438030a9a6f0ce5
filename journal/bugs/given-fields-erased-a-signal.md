# A field from `--owners` or `--set` erased what a signal showed

Found by: a tester (clients and connectors).

**How it showed.** A source that signalled K1 alone was a `go` once `anchors: K1 K2` was given. So was one with `state: lost` and `updates: automatic`, whose learned key passed for its image.

**Cause.** The row's `anchors` was the only record of the signal, and only the candidates split it into image and state. A given `anchors` replaced the first, and a given `updates` deleted the second.

**Fix.** Beside a given image the signal is written as `learned`. A given `updates` chooses among the candidates, and a single one becomes the row. `--set` refuses `learned`, `observed_at` and `seen_before`, and the table cannot move a signal's date. The split was not moved into every row, because a later `updates: manual` would then lose the signalled key. So an update to `updates: automatic` takes the split from the candidate.

**Test.** `TestNothingThatIsGivenErasesASignal`, and `TestAnUpdateDoesNotPutASignalledKeyInTheImage`.

**Cost.** Those settings are refused. A source that is said to be automatic stays opaque while a hold-down may be running.
