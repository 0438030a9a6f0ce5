# A cache without validation fetched the key set unasked

**Found by:** a test against real resolvers.

**How it showed.** Such a cache restarted six hours before eight hours of bad signatures. Its 200 dnsmasqs validated, and the run was a `go`. The real ones failed for a day or two.

**Cause.** The model's cache fetches the key set as it starts, and so carried a sound copy through the fault. A real one waits for a client, which asks when its own copy expires.

**Fix.** A further series of replays leaves out each restart, install and brief outage of such a cache. If a client's start, probe or `max_ttl` makes it ask sooner, the restart moves to a drawn moment before that. A restart that may flush a bad set also stays where it is.

Two first tries spoiled healthy twins. One took any recent change of keys for a bad set. The other left a restart out although a client would ask within hours.

The tests showed a second false `go`, under a limit with `for`. The replayed cache stood for its clients, but recovered with the root. It now keeps a bad set for its whole TTL.

**Test.** `TestNoGoRestsOnAFetchThatNoClientAskedFor`.

**Cost.** One more series for a large cache of this kind, and one pass over the population. No record changes, so each client still `validates`. Restarts by a mend, at random, or at least hourly are not moved.

**Afterwards.** A black-box test of this fix found that the replayed cache kept a bad set only for the plan's first TTL, so a step that raised it brought the false `go` back. It now takes the longest up to the phase's end (`TestAPlainCacheKeepsABadSetForARaisedTTL`). The longest of the whole plan would have let a later step change an earlier report.

The same test made a run panic, with a cache whose validation was turned off after an install. The replay had given the settings before and after that change different lists of installs. They now share all schedules (`TestACacheWhoseValidationChangesIsReplayedWithItsInstalls`). Caches are replayed one at a time, so 400 small ones that restart together still get a `go`.
