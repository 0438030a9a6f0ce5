# A forwarder that had fallen back was sure to lack a key

**Found by** trying [the fix for such forwarders' clients](a-forwarders-client-failed-anyway.md) on 240 plays that were cut short. New were sites that are frozen or slow, and resolvers that trust only the new key.

**How it showed.** In eight, a resolver was `fails` with `stale-anchor` after the play's end, in a phase in which it does not fail in the whole play. It had fallen back to a site that the old key still signed, until its cache recovered.

**Cause.** A lack of a key was taken to last until the root gains a signer. That rule came before the one for forwarders.

**Fix.** The rule for forwarders holds for a lack of a key too. The eight now agree, and so do 120 more with wrong clocks.

**Test.** `TestNoLackOfAKeyIsSureOfAForwarderWhoseCacheMayHaveRecovered`.
