# The doubt of a timer did not reach all whom it could fail

**Found by** reading the rule, and by comparing the decisions of models 6 and 7 on random faults.

| How it showed | Cause | Fix |
|---|---|---|
| A dnsmasq validated behind a static Knot that lacked a signer of three hours. | The account knew only its own anchors. | It asks each cache that may withhold a set. That also clears the clients of a cache which has the key. |
| A client with `state: lost` validated, although it restarted during such a switch. | It was spared for a key that the restart took. | Only keys that outlast a restart spare it. |
| A restarted BIND validated after a switch 16 days after eight hours of bad signatures. | A further probe restarts its hold-down, and the doubt ended after a TTL. | It is in doubt from the switch on. |
| With `except: [validation-off]`, clients that do not validate were a `go` behind restarted BINDs. | The doubt was entered only while nothing else was wrong. | It is entered wherever a clock's lapse is. |
| A client without TCP validated behind a static Knot, through a brief large set. | Only plain caches counted for that. | Any cache does. |

A cycle of restarts also counted only from the simulation's origin, so the doubt could depend on the plan's start. It counts from its first restart. That was read, and not seen.

**Wrong guesses.** The rule for hold-downs first spared those who trusted the key as the phase before the fault ended. `TestMovingTheStartChangesNoRecord` failed, since a fault before the start has no such phase. The image or a later observation now spares them. It then doubted a BIND for ever after a fault of 38 days, which the model's own probes meet. Only faults of under two TTLs count.

**Tests.** `TestTheDoubtOfATimerReachesAllWhomItCouldFail` and `TestAnExceptedCauseHidesNoDoubtOfATimer`.
