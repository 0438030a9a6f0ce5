# A later observation hid that a hold-down had started again

**Found by:** a tester (review), who lifted the exemptions of the test of withheld evidence. It was in d138f83.

**How it showed.** A frozen site's signatures ran out during a BIND's hold-down, which is a `no-go`. Seen with the key after its repair, it was a `go`.

**Cause.** Before an observation, the anchors were shown nothing of a reply that the servers disputed or that came after a rejected one. So the hold-down only paused.

**Fix.** Such a reply still starts no hold-down, but it restarts or ends one as it would unobserved. So does an unsound set that a cache may hand on, and the past has the same rule.

**Test.** `TestALaterLookHidesNoRestartedHoldDown`.

**Cost.** Within model 4.
