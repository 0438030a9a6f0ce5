# A posted finding was believed without its log

Found by: a list of leads, and two cases made from it.

**How it showed.** A posted finding of one address of a /24 lifted the lag of another. And one that was posted before its lacking source was registered left the gate open.

**Cause.** Such a finding names rows, and only those that were registered. The review had nothing to compare again, and said nothing.

**Fix.** [It objects](../only-evidence-lifts-a-lag.md) until its day's log is saved, which then replaces its good news.

**Tests.** `TestAPostedFindingNeedsItsLogOnceItCannotBeBelieved` and `TestOnlyLaterEvidenceLiftsASavedLag`.
