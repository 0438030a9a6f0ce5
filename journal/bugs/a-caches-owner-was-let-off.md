# A cache's owner was let off

**Found by** holding `owners` against the gate and the report, on records with shared caches.

| How it showed | Cause | Fix |
|---|---|---|
| The gate counted 500,000 users for a cache that lacked the key. `owners` ranked it last. | A lack counted for the resolver's own users, and no forecast fails its clients. | Its possible harm has all whom it serves. |
| Where a stolen key decided, a broken cache had no clients, and `--cause stale-anchor` listed `stolen-key` too. | An exposed client was moved to its own owner, whatever was asked. | It counts for both owners, and once in the sum. A query for another cause ignores exposure. |

**Options.** Adding a lacking cache's clients to its `users` would count twice those who have a trouble of their own, or two such caches.

**Test.** `whom_to_chase.txtar`.

**Cost.** If a cache lacks a key, `owners` draws every resolver to find its clients.
