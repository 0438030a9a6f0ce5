# A checkpoint changed how many failed at a full site

**Found by** a case from outside.

**How it showed.** 150 resolvers filled a site's connections, and four more came five seconds later. 123 failed, a `no-go`. With a checkpoint between the two bursts four failed, which is right.

**Cause.** The lottery began one idle time before the site was full, but never before the phase. So it took the first burst for 150 queries at a rate of five.

**Fix.** It always begins in the second in which a site is first full, and the connections that are open then are in the way until they close.

The first idea was to keep the old sum, which holds all those connections for a whole idle time. Under a steady load just above the rate, that would answer nobody for 30 seconds. Giving each freed connection out at once leaves gaps at a site that is not full. `load.Shortfalls` spreads them as evenly as their closing allows.

**Test.** `TestACheckpointChangesNothingAboutFullConnections`. At first it compared the counts of dropped queries, which differed by one, since each phase rounds its own. It now compares every second's share.

**What remains.** A burst that overfills the site within one second still meets the rate, as does any after the first.
