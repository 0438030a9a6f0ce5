# Addresses were merged by their form, and the server became a resolver

Found by: tests of the importers.

**How it showed.** Three hand-numbered IPv6 servers became one healthy row after 50 seconds of capture. The root server's own lookups made it an `unknown` resolver with users.

**Cause.** An identifier that looked random counted as short-lived. Any packet to port 53 counted as a query to the root.

**Fix.** Deleting the rule by form was tried first, but left daily temporary addresses apart in four days of capture. Now the captures must go on for a day without the address, and an embedded IPv4 address is not random. The address that is asked most is the server's, and is left out with a note.

**Test.** `TestABriefCaptureMergesNobody`, `TestEveryFileAndSiteCountsOnceOrIsNamed`.

**Cost.** Temporary IPv6 addresses are merged only in captures that outlast them by a day.
