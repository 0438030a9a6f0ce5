# A retired authority's revocation was saved late

Found by: tests of the operator's tools.

**How it showed.** A revocation that was held up in a paused follower was saved after `rotate --finish`, and stopped a coordinator.

**Cause.** That route alone wrote without its sender, so the ledger had no key to check.

**Fix.** It names its sender like the others.

**Test.** `TestTheLedgerRefusesARevocationWhoseSenderIsShutOut`.

**Cost.** None.
