# A later zone key reached a cache's offers

Found by: `TestTheFutureReachesNoPhaseOfAnyKindOfInput`.

**How it showed.** A change of the zone's algorithm lengthened a forwarder's failure in the phase before, which kept its key.

**Cause.** `choiceAmong` offers an older set if its zone-signing key ends within a TTL, and so reads past the phase's end.

**Fix.** The key covers those ends.

**Test.** `TestALaterZoneKeyReachesNoPhaseThroughACache`.

**Cost.** Such a change computes the phases of the last TTL again.
