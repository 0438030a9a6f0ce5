# A later look hides a revocation that came too early

**Not fixed, and no fix has been tried.** It was found after the last change of a rule, and is in the README's known issues. 2c2f673d has it too.

**Found by** trying [another fix](later-look-hid-a-helpers-restart-of-a-hold-down.md) of this kind, with one life rehearsed with and without a later observation.

**How it shows.** The old key is revoked eight days after the new one is published, so an Unbound loses its only anchor while the new key is pending. It fails until its owner repairs it, 100 days later. With a true observation from after that repair, it validates from the day on which its hold-down would have ended, and that phase is a `go`. The run as a whole stayed `undecided`. BIND and Knot are rightly `unknown`.

**Cause.** It has not been traced.

**Test.** `TestALaterLookHidesNoAnchorThatWasRevokedTooEarly`, which is marked as expected to fail.
