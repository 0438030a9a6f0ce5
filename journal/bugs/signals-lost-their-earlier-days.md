# `import signals` dropped the days on which a source lacked a key

Found by: a tester (clients and connectors).

**How it showed.** A source signalled K1 alone for 12 days after the switch, and then both keys. One import said that it validates. The same lines as an import and an update said that it fails.

**Cause.** Sets that a source had left behind were discarded.

**Fix.** The first day and those on both sides of each change go into `seen_before`. The first day of the new set is needed too, or a healthy source would be in doubt until its last signal.

**The fix erased stored looks** (found by a tester, of imports and updates). An update took the importer's `seen_before` for the operator's correction, so the log of the revocation's month removed every source's history, and the gate could open. The importer now marks its list in `assumed`, and an update merges a marked list by date. Merging every list was rejected, since a wrong entry could then not be corrected. A source that fails by the plan now keeps its first day too: beside an older look from another log, its last day alone left the phase `undecided`. Without `--plan` that remains so.

**No bug.** The right log does not take back the earlier days of a wrong one, since nothing tells a wrong log from another site's log of the same days. The manual's remedy was tried: the right import and then `seen_before: none` gave the first verdict again.

**Test.** `TestTheDaysAroundAChangeOfSignalsAreKept`, `TestNoCopiesClearAHostThatWasSeenFailing`.

**Cost.** The rows of sources that changed are longer, and fewer of them are alike. For ten days of 300,000 sources, three in ten of which change, the inventory grew from 39 to 65 MB, and one import on a busy machine took 2.9 s instead of 2.1.
