# The guides' own upkeep cost a reason

Found by: a tester who kept a rollover by the manual.

**How it showed.** A fresh capture with one more query was a turn. So was `remedy`'s postponement, which also moves the end, and a newcomer that was sent while reports were awaited.

**Cause.** An amendment was exempt only if it had nothing but dates and newer keys.

**Fix.** [The margin](../one-margin.md) weighs the rest, so a routine amendment is a turn only if it eases the terms and brings nothing exempt, or brings an older observation.

**Test.** `TestAMixedAmendmentIsJudgedByItsParts`, `TestANewcomerThatIsSentWhileReportsAreAwaitedTurnsNothing` and `TestTwoYearsOfImportsLogsAndMovedDatesNeedNoReason`.

**Cost.** The first fix opened the gate in two ways, which its tester found: see "Counts from captures" in that note, and `TestAStatedCountOutlastsThoseFromCaptures`.
