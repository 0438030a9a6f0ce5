# A BIND that loses fragments was sure to get past a stale site

**Found by:** the developer, in a held-out run of the lab (`bind-168` of seed 51200, Debian 12).

**How it showed.** One site served an expired set, and the other a valid one that needed fragments. A BIND that loses those failed for three hours, where the model said `validates`. It did so in one of five repeats.

**Cause.** When BIND rejected the stale set first, it asked the sound site nine times over UDP and gave up after ten seconds. When a timeout came first, it turned to TCP as usual.
Which site it asks first is luck. The reason was not traced in its source.

These trials last 60 days, with a buffer of 4,096 bytes and no fragments unless stated.

| Change | Really |
|---|---|
| The stale set is small | All six BINDs of both releases fail, for 51 to 247 hours in all. |
| Both sets need fragments | Five of six trials of BIND 9.18 fail, for up to 16 hours. |
| No site is stale, or BIND has its default path, or it is an Unbound or Knot | None fails. |

**Fix.** Such a BIND is `unknown` while it holds a set that it may have had to fetch so, and so are its clients.

**Tests.** `departures/bind-stays-on-udp` in `test/scenarios`, and `TestExpiredSetsAreMetAsInThePlainScheduler` in `internal/sim/engine`.

**What was guessed wrong.** That the rejected set has to be small enough to arrive at once.

**Limits.** The doubt comes from a fetch, so one from before the plan's start may leave none. A probe that fails so is not taken to delay a hold-down.

**Cost.** Speed was not measured.
