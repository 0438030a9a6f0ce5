# A neighbour's imported signal cleared a prefix

**Found by:** a tester, by plain use of the command line.

**How it showed.** One address of a /24 signalled only the old key, 69 days after its hold-down should have ended. Five days later a neighbour signalled both keys. With both logs imported, the row's 5,000 users validated and `revoke` needed no reason. A neighbour's signal hid a stolen key in the same way.

**Cause.** The prefix took each signal as its own look, and forgot which address had sent it. For the same reason a late row for an address took its neighbours' lacks and none of its own good news, and a retraction took a neighbour's equal signal.

**Fix.** [The facts keep their sender](../senders-of-a-prefix.md).

**Tests.** The seeded `TestOnlyItsSenderOrALookEndsALackInAPrefix` compares shuffled and retracted imports with a model, and with the files that a run writes. It and the other three tests of `senders_test.go` were seen to fail before.

**Cost.** A new format for some sheets, and slower updates of prefixes. The decision has the figures.
