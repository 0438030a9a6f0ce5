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

## Timers that drops have moved

About one `fails` in 100,000 was still not one in the whole play. We took that for a curiosity, but it was rare only because random plans have few phases. `storm.Moved` has dozens, with repairs, long pauses and wrong clocks, and there the whole play also contradicted `no-go`s.

| Rule | Inputs | Phases with a contradicted failure | `no-go`s contradicted |
|---|--:|--:|--:|
| As above | 200 | 114, of 459,638 failures | 11 of 3,454 |
| Only the middle of a failure is sure | The same | 2, of 437,921 | 1 of 3,080 |
| An owner may count from the first failure of any cause, and a cause must last through the pause | 500 | 2, of 1,096,055 | 0 of 7,677 |
| A wrong clock fails only where the timeline says so, and a start may first wait for a fetch | 400 others | 0, of 873,558 | 0 of 6,166 |
| The same | 900 others | 5, of 2,001,418 | 0 of 14,047 |
| A set may outstay a clock's limit by a pause | 1,500 others | 5, of 3,286,304 | 0 of 22,060 |
| An unsure cause lends no time to the next, and a chain takes two TTLs | 1,800 others | 0, of 3,923,919 | 0 of 25,913 |

All had a budget of 1. The price is about 5% of such failures, and a tenth of the `no-go`s in these short phases.

- **The record keeps the edges.** Cutting them off would date each first failure a TTL late, which is the hopeful side. They count as unknown only for the decision.
- **A cause must be shown to last.** Cutting a pause off every failure would leave nobody failing in a phase's last minute.
- **A pause can skip each good window.** A PowerDNS that waits an hour, under signatures that are made every 75 minutes, fails for three hours with one set of timers and not at all with another.

`storm.TakenBack` then gave three more kinds in 3,600 inputs. Drops hid every set that would have restarted a BIND's hold-down, or hid a set that a wrong clock would have rejected. And they cost a resolver its key sooner, so that its owner had been there before it lost its state. With those mended, 1,500 further inputs had no contradiction among 4,288,589 failures.

**What is left.** Three times a clean batch made us think that the rule was whole, and each time a further one showed a rarer kind. Since the last change, one input in 3,000 has had three of their 6.9 million failures contradicted: two caches in a row each kept a set for four hours. One more special case would mend that input and not the rule, so it stays a known issue. Only playing everything is sure.

After that, 3,000 more of the usual storms, from 1500000, had 11 such `fails` among about 750,000. All are in case 1501643, which was not traced. Over both runs that is about one in 500,000.

## Causes behind an excepted overload

If the limits except `overload`, the whole play called some phases `undecided` that a shorter one rightly called a `no-go`. It listed three hidden causes as only possible, where each is sure for a time: a missing key until an owner could first step in, missed sightings until a hold-down could first end, and bad or expired signatures once no sound copy is left. The other way to agree was to make the shorter play `undecided` too, which would have thrown a right answer away.
