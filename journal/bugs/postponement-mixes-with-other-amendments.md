# A postponement is taken to include earlier amendments

Found by: a tester of the gate's fixes.

**How it showed.** An amendment put off some steps and a late ZSK roll. In one record, the gate then objected to a date that had been given up long before. In another, it forgot that the `go` needed a roll which had been moved earlier, and `revoke` passed without a reason.

**Cause.** [An earlier fix](postponed-zsk-roll-is-called-a-turn.md) gave each earlier plan all the new dates or all of its own, whichever amendment had changed them.

**Fix.** Only what such an amendment itself moved is moved, or moved back.

**Tests.** `TestAPostponementRevivesNoDateThatAnExemptOneReplaced`, `TestAPostponementHidesNoRollThatWasMovedBeforeIt`.

**Tried first.** Moving a roll without its overlap gave a broken plan, and a needless objection.
