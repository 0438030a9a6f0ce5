# A later observation hid that a hold-down had started again

**Found by:** a tester (review), who lifted the exemptions of the test of withheld evidence. It was in d138f83.

**How it showed.** A frozen site's signatures ran out during a BIND's hold-down, which is a `no-go`. Seen with the key after its repair, it was a `go`.

**Cause.** Before an observation, the anchors were shown nothing of a reply that the servers disputed or that came after a rejected one. So the hold-down only paused.

**Fix.** Such a reply still starts no hold-down, but it restarts or ends one as it would unobserved. So does an unsound set that a cache may hand on, and the past has the same rule.
A first reply whose signer it is only assumed to trust counts as rejected too.

**Tests.** `TestALaterLookHidesNoRestartedHoldDown` and `TestALaterLookHidesNoRejectedSigner`. The test of withheld evidence now also observes the resolvers
that it had exempted, once they have the last key and unless they are read-only. It still draws no pending key.

**What it found next.** In 1 of its 3,000 cases, [an owner repaired a resolver sooner](expired-copy-restarted-the-owners-time.md) behind a cache in doubt.
In 1 of 3,000 more (case 3202942), the test observed a cache two days before its hold-down ended, and left the pending key out. So the model began that hold-down again, and the cache
stopped validating at the revocation, which served its client. That evidence is false and not merely less, so no rule changed. The test still draws the case.

**Cost.** Within model 4.
