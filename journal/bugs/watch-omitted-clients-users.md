# `watch` counted a cache without its clients

Found by: reading the manual and the code.

**How it showed.** A failing cache with half of all users behind it was a jump of 0 users.

**Cause.** `watch` and `observe` each counted users in their own way.

**Fix.** Both use `records.Run.Served`.

**Test.** `TestACacheJumpsWithItsClientsUsers`.

**Cost.** In a population with caches, `observe` draws the resolvers once more.
