# `owners` panicked on a record with a saved lag and no promises

**Found by** a new test of small resolvers' signals, which happened to have no mends.

**How it showed.** With an inventory, a saved finding that names a resolver, and no promise, `owners` ended with `panic: invalid memory address`. Its only test had promises too.

**Cause.** Without mends the statuses read only a shard's listing. `Shard.Pledge` took the row's recipe before it looked for a mend, and a listing has none.

**Fix.** `Pledge` answers at once if the roster has no mends.

**Test.** The first part of `outstanding.txtar`.
