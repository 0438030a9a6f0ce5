# `check` passed plans under which healthy resolvers fail

Found by: the review of d138f83, in 8 of about 2,170 plans.

**How it showed.** A ZSK took over too soon just before the start, or a signer was revoked while a slow site still served a set that rested on it. `check` found no error.

**Cause.** Rolls before the start were not looked at. The revocation had only the warning `revoke-before-dead`, which is about caches, and which is content with any successor's signature, trusted or not.

**Fix.** A roll before the start counts while the caches remember it. The error `revoke-before-propagation` demands that every set still served has another signer that is trusted and not revoked.

**Test.** `TestNoHealthyResolverFailsUnderAPlanThatPassesItsCheck` rehearses random hasty plans that pass. Before the fix, healthy resolvers failed under 227 of 3,000. After it, under none of 10,000. `TestRules` has the cases. The first version also reported the error beside `ksk-pre-publication` and `trust-point-deletion`, where it says nothing new.

**Cost.** A plan that switches and revokes in one step, on sites with different delays, is no longer a `go`.
