# `watch` passed keys that verify nothing

Found by: a tester with a server of their own, on the real program (clients-odd-key-flags-pass).

**How it showed.** `watch --once` and `check --against` found no departure in a key set whose only ZSK was revoked or lacked the Zone bit, or whose new KSK lacked that bit.

**Cause.** Only the SEP bit was read, and the REVOKE bit of a KSK. A ZSK was reduced to its shape, and a KSK was named by its public key.

**Fix.** A record departs unless it has the protocol 3 and the flags 256, 257 or 385, which are all that a plan can give.

**Test.** `TestEachDepartureIsFound`.

**Cost.** None.
