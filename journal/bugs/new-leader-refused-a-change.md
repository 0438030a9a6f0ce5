# A new leader refused to add or remove a node

**Found by:** random changes of members on real processes, each just after a replica was killed.

**How it showed.** Now and then `cluster add` or `remove` exited 3 with "the journal would lose its quorum", and named replicas that were well.

**Cause.** A new leader has yet to hear how the others are. [`revoke` already asked again](new-leader-refused-a-sound-revocation.md) for 2 s, but the other changes did so only while the command ran the replicas itself.

**Fix.** They all ask again.

**Test.** `TestAChangeOutlastsANewLeadersRefusal`, seen to fail before.

**Cost.** A true refusal for want of a quorum comes 2 s later.
