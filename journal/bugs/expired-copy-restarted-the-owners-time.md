# A cache's expired copy started an owner's time again

**Found by:** the tests that withhold evidence and that move a plan's start.

**How it showed.** A client with `repair_after` was repaired days sooner behind a cache in doubt, or under a later start, than with all known.

**Cause.** Beside a frozen site, a cache may hand on an expired set for the rest of its TTL. For those hours its client failed of another cause, which started
`repair_after` again. A cache in doubt does not show those hours, and neither does the past.

**Fix.** The resolver fails all that time and still lacks the key, so its owner's time runs on. A repair that falls due meanwhile comes at the end.
A set that stays expired for longer than its TTL and one retry still starts the time again. The past and the plan share the rule (`awaitOwner`).

**Tests.** `TestNoOwnerRepairsSoonerBehindACacheInDoubt`, `TestOnlyALongExpiryStartsTheOwnersTimeAgain` and `TestACachesPastGivesNoClientAKeyTooSoon`.

**What was rejected.** Starting the time again whenever a cache is in doubt. That would give `fails` for days in which the truth is open.

**Cost.** Within model 4. Such a resolver is repaired sooner than it was. Its state has two more dates.
