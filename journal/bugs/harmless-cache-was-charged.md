# `owners` charged a harmless cache for the clients that another fails

**Found by:** a tester (clients and connectors). d138f83 has it too.

**How it showed.** A client forwarded to a relay with validation off, and that to a strict cache which was stuck for ten days. The relay's owner got a million user-days, and the stuck cache's ten. The same happened with both caches side by side.

**Cause.** The search took the first cache with the verdict `fails`, and that one's longest cause. But validation that is off harms no client, and nor does a missing key in a cache that hands the set on.

**Fix.** It goes by the longest cause that reaches the client: any but `validation-off` if the cache withholds what it rejects, and otherwise one that leaves it without a set. `remedy` shares the search.

**Guessed wrong.** That a cache with only `validation-off` is never at fault. That cause hides a response that is too large for it, so the first fix charged its clients, as a tester of the fix showed. Such a cache is now the last resort.

**Tests.** `TestACacheWhoseOwnTroubleSparesItsClientsIsNotCharged`, `TestACacheWithoutValidationIsChargedIfItGetsNoSet`.

**Limits.** Of several caches that each fail the client in a phase, the first is charged for all of it. So is the first of several that show only `validation-off`.

**Cost.** Two more bytes for each resolver in a shard with caches, for each phase that is read.
