# A cache's memory of a retired site's bad data did not reach its clients

**Found by** following up the clients of chains of caches that were `unknown` after a thaw, and [validated after a change](a-retired-sites-bad-data-was-forgotten.md).

**How it showed.** A PowerDNS behind a plain cache may remember bad data for an hour after that cache has dropped it. Its own clients validated in that hour.

**Cause.** The doubt lasted for the resolver's own `bogus_ttl`, and not for those of its caches.

**Fix.** It lasts as long as that of any cache above.

**Test.** `TestACacheRemembersARetiredSitesBadDataForItsClients`.
