# A neighbour's signal hid an address's missed probes

**Found by:** a tester, who compared prefixes with and without a neighbour's good signal on the command line.

**How it showed.** With a TTL of 48 hours, an Unbound's prefix was `unknown` if one address lacked the new key 33 to 44 days after its publication. A neighbour's signal made it validate, and `revoke` needed no reason. A stolen key that an address still signalled 2 to 14 days after its revocation gave a false `go` in the same way.

**Cause.** Two rules said how long is too long. The simulator goes by the resolver's own timers, but [a prefix kept a lack](../senders-of-a-prefix.md) only after the 15 days that any resolver may take.

**Fix.** The prefix keeps a lack from the first day on which the key can have been learned or dropped, and leaves the rest to the simulator. A kept lack may now be harmless, so a neighbour's stolen key stays beside it, as a doubt.

| Other option | Why not |
|---|---|
| Keep the 15 days for opaque rows | Withholding the program would improve a verdict. |
| Work the probes out from the TTL | That is the simulator's rule, written again. |
| Keep every lack | A healthy signal in the hold-down would spoil a `go`. |

**Tests.** `TestALackHidesNoStolenKeyOfANeighbour`, and a row each in `TestALackInAPrefixOutlastsItsNeighboursSignals` and `TestANeighbourHidesNoStolenKeyThatShouldBeGone`, were seen to fail before. That last row had demanded that a key be forgotten two days after its revocation.

**Cost.** An opaque prefix [stays `unknown`](../../docs/reference/known-issues.md#a-healthy-prefix-stays-unknown) if a healthy address falls silent just as its hold-down ends. Addresses that go on signalling lose nothing.
