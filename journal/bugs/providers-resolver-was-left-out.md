# The resolver that a site's host asks was taken for the server

Found by: a tester of the fix for captures.

**How it showed.** At a quiet site, the host's own lookups outnumbered the root's queries. Its provider's resolver lost its row, and with it a signal of only the old key.

**Cause.** The server was taken to be the address with the most queries.

**Fix.** Queries without recursion, and from several sources, count before their number. An address is left out only if it asked at that site.

**Test.** `TestTheResolverThatASitesHostAsksKeepsItsRow`.

**Cost.** None.
