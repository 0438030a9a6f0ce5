# `issue` and `revoke` raced a rotation

Found by: a test of the operator's tools on real processes.

**How it showed.** A member who was being revoked got a new, valid key. A new member got a key of the old authority.

**Cause.** Neither command took the folder's lock. Nor did `up`, which issues keys when it starts.

**Fix.** All three take it.

**Test.** `TestEveryCommandThatIssuesOrRevokesWaitsForTheFolder`.

**Cost.** They wait for each other.
