# A hold-down that was seen later erased a BIND's stall

**Found by:** a tester (the model's last fixes). It was a regression that was never released.

**How it showed.** A BIND stalled at its first start, missed the new key, and failed until an install restarted it. Seen later with a hold-down for a third key, it was a `go`.

**Cause.** A hold-down that is seen shows that the probes had not stalled. That was applied to all earlier time, although a start ends a stall.

**Fix.** It applies only since the last start before that hold-down: a birth, restart, install, mend or return.
Another tester then found that an owner or a helper restarts it too, at a time that no observation shows. So it does not apply with `repair_after` or `anchor_refresh.every`.

**Test.** `TestALaterHoldDownDoesNotDisproveAStall`.

**Cost.** Within model 4.
