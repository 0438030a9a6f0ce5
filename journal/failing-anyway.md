# Who fails anyway, once the play has ended

**The problem.** After the play's end a resolver `fails` if it does so against a root that drops nothing. That assumes that drops only harm, and [they do not](bugs/drops-hid-a-withdrawal.md). The usual random storms hardly show it: 3 of 146,956 such failures were contradicted by the whole play, in 600 inputs. So `storm.TakenBack` was written. It starves the sites while the root serves something that it then takes back.

| Rule | Failures contradicted | `no-go`s contradicted |
|---|--:|--:|
| Any failure that outlasts a TTL | 5,802 of 848,217 | 28 of 699 |
| Unless other sightings could have given it the key | 21 of 822,223 | 0 of 537 |

These are from inputs 1 to 300, two thirds with a budget of 1 and the rest with one at random. The price is about 14,800 records that are now `unknown`, and lack a key in the whole play. Another lottery could have spared them.

Drops helped in more ways than were expected. They hid withdrawals, bad and expired signatures and a switch that was backed out (BIND restarts its hold-downs on those), and a brief revocation (Unbound then promotes its pending key). They spared the clients of a cache that they spared. Most of the last 21 were copies left in a cache after the root had recovered, so those are in doubt too.

| Option | Against it |
|---|---|
| Play on until the key has returned | An earlier phase would depend on later steps, which are not in its key. |
| Replay each resolver against a root that drops everything in the harmful time | There it fails of overload, which confirms nothing. Several such times need a replay for each subset. |
| A mark in the resolver's state for a hold-down that a sighting has set back | It needs a date, which splits the automaton's states, and it misses probes that drops have only moved. |
| **Ask whether there was time for a hold-down at all** | A few more are `unknown`. |

Only the last was built. It reads the timeline and the behaviour, so no scheduler knows of it. A client is told only the causes for which its caches lack a key.

**What is left.** An owner's `repair_after` counts from the first failure, so a drop can move a repair across a phase's end. And if the limits except `overload`, the whole play may call a phase `undecided` that is a `no-go` without the drops: the resolvers fail either way, but overload hides the other cause. That was one decision in 2,436.

In the usual storms, what is left also comes of timers that drops have moved, such as a retry pause of six hours that outlasts the TTL. [The manual](../docs/internals/testing.md#the-overload-rule) has the counts on fresh inputs.
