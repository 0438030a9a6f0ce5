# A later look hid a revocation that came too early

**Found by** trying [another fix](later-look-hid-a-helpers-restart-of-a-hold-down.md) of this kind, with one life rehearsed with and without a later observation.

**How it showed.** The old key is revoked eight days after the new one is published, so an Unbound loses its only anchor while the new key is pending. It fails until its owner repairs it, 100 days later. With a true observation from after that repair, it validated from the day on which its hold-down would have ended, and that phase was a `go`.

**Cause.** Before an observation, `observeUnobserved` keeps validation on after the last anchor is revoked, since the resolver may have had others. Unbound then promotes its pending key without a verified set, and that passed for the end of the doubt.

**Fix.** [A forecast keeps its veto](../forecasts-keep-their-veto.md). Those lines are as they were.

**Test.** `TestALaterLookHidesNoAnchorThatWasRevokedTooEarly`.
