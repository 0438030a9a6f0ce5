# A helper hid a change that came just before a revocation

**Found by** the random test of hindsight, in seed 841010, one of 200.

**How it showed.** A resolver's clock was 30 days behind, and was put right at some time between two rows. It validated after the second. Its true life had stopped validating for good.

**Cause.** The change was tried at both ends of its gap. At the first, the resolver learns the key in time. At the last, it never sees the revocation, and its helper installs the key. In between, it sees its only anchor revoked, and the helper leaves such a trust point alone. `riskyFrom` knew that risk only for an owner's repair.

**Fix.** With a helper, any change is risky while a key is revoked.

**Test.** `TestAChangeInAGapMayShowARevocationBeforeAHelperRuns`.

**Cost.** Such a resolver is `unknown` from the revocation until its keys are next seen.
