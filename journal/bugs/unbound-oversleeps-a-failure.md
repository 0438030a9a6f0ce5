# An Unbound that started ahead without a key set recovered only in the model

**Found by:** the developer, while widening the lab (`unbound-29` of seed 801, Debian 12).

**How it showed.** An Unbound started with its clock 400 days ahead while it could get no key set. The model had it recover as soon
as its servers answered. The real one failed to the end: behind a cache that was off, in 4 of 4 trials, and through an outage of the
root in 2 of 4 (on Debian 13, and not on 12). The other five programs recovered.

**Cause.** Setting the clock back prolonged only a reply that was held. Unbound presumably keeps its servers' silence by date as well.

**Fix.** The setting `failure_follows_clock`. It fails for as long as its clock was ahead, which is the worse of the two outcomes.

**Test.** "restarted with a clock that is a year ahead, while its cache is off" in `internal/lab`.

**Cost.** Unbound 1.17 is failed after such a root outage, although it recovered in the lab.
