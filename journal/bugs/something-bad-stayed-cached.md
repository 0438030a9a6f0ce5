# Something bad stayed cached for longer than in the model

**Found by:** `rollcall lab`, on a scenario made by hand.

**How it showed.** Real programs failed for nine to eleven hours of a phase in which the model's validated: a BIND 9.20 after two bad signatures, and the clients of a BIND after a hasty ZSK roll.

**Cause.** Recovery was modelled to the second. But that BIND keeps the bad set, a cache's probes keep their hour through a restart, and a cache that rejects its key set keeps its old data.

**Fix.** `resolver/lingering.go` lists what may stay cached. Whoever may have it is `unknown` until it has expired.

**Test.** The three tests of `resolver/recovery_test.go`.

**Cost.** More is unknown for a TTL after such a fault, even where a restart has emptied the cache.
