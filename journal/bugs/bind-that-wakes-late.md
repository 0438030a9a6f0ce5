# A BIND that wakes a second late may stop probing

**Found by:** the review of d138f83. It is a fault of the host that no population describes, and the model is unchanged.

**How it showed.** A private build of the lab woke BIND one second late for the removal of a revoked key. Both releases then log
"del not exact". In `bind-935` of seed 2027 they stopped probing and failed under the next key, in 6 of 6 trials. A restart mended
that. In 24 late wakes under other plans they still learned the next key. Woken within the second, none stalled.

**Cause.** `zone_refreshkeys` deletes a key whose removal time is past, and the fetch that it starts deletes it again. What decides
whether a timer survives that was not found.

**What was guessed wrong.** That a hold-down must end in the same second. With the next key published a day later, 6 of 6 stalled too.

**Why the verdict stands.** BIND sets that timer to the second, so its host must hold it up across a second's end. On a machine with
four runnable threads for each core, 300 timers were late by 0.3 ms on average, which makes that about 3 wakes in 10,000. It matters
only to a BIND that then runs without a restart until a further key signs. Saying `unknown` would take the verdict from every such BIND.
The likelier way to the same stall, a probe without a reply, is in the model (`stalls_at_removal`).

**Cost.** The manual lists it as left out.
