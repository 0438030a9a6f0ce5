# Addresses were merged by their form, and the server became a resolver

Found by: tests of the importers.

**How it showed.** Three hand-numbered IPv6 servers became one healthy row after 50 seconds of capture. The root server's own lookups made it an `unknown` resolver with users.

**Cause.** An identifier that looked random counted as short-lived. Any packet to port 53 counted as a query to the root.

**Fix.** The shortcut by form is deleted: a better test for randomness would still merge the lasting addresses of RFC 7217. The address that is asked most is the server's, and is left out with a note.

**Test.** `TestABriefCaptureMergesNobody`, `TestEveryFileAndSiteCountsOnceOrIsNamed`.

**Cost.** Temporary IPv6 addresses are merged only in captures that outlast them by a TTL and two days.
