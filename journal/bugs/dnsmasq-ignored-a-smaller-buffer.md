# A dnsmasq ignored a smaller buffer

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** Clients without TCP got 1,011 bytes from a dnsmasq with `max_reply: 800`, and the run was a `go`.

**Cause.** Its one buffer was the greater of `edns` and `max_reply`, so a default outranked a smaller value.

**Fix.** A field that differs from the default sets the buffer. If both do, the smaller does.

**Test.** `TestEitherFieldSetsTheOneBufferOfARelay`.

**Cost.** None.
