# One revoked key could hold up the answers to all others

Found by: the review of d138f83.

**How it showed.** A revoked caller that never finished its request kept another from learning that its write was saved.

**Cause.** The body was read whole, and so under one lock, to bound the memory.

**Fix.** The request id is picked out of the stream in constant memory, without a lock, within a minute. The replica then reads the journal through a quorum, since it may now hear of a revocation before its ledger has the writes that came first.

**Test.** `TestOneRevokedKeyCannotHoldUpTheAnswerToAnother`.

**Cost.** Without a quorum, such a repeat gets 503.
