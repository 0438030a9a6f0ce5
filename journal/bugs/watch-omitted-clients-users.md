# `watch` counted a cache without its clients

Found by: reading the manual and the code.

**How it showed.** A failing cache with half of all users behind it was a jump of 0 users.

**Cause.** `watch` and `observe` each counted users in their own way.

**Fix.** Both use `records.Run.Clienteles`. The first fix gave each cache a sum, and a tester found that a client of two caches then counted twice.

**Test.** `TestACacheJumpsWithItsClientsUsers`.

**Cost.** In a population with caches, `observe` draws the resolvers once more.
