# After a cut of the TTL, `needed` lacked the seconds in which two rounds overlap

Found by: the developer, who built inputs like a cut at a busy site that had failed 29,209 resolvers when played, and none by its records.

**How it showed.** 200,000 resolvers went from a TTL of 300 seconds to 290. The site needed 1,193 queries a second, and was offered 1,390 when played, in later phases too.
A site with just its `needed` was thus a `go` that was not played, although it dropped queries. Of ten such changes of the TTL, six were offered more than they needed, by up to 17%.
At lower rates the room for chance hid it. With 30,000 resolvers, of 128 cuts at a tight site, none was a false `go`, but the records lacked up to 16,762 failures.

**Cause.** The first to get the shorter TTL come back before the last have got it, so some seconds have twice the load, in every round from then on.
The census took a timer that is spread evenly over one period to be so over any shorter one, and counted only the mean.

**Fix.** It stays spread only if the new period divides the old, or is at most an eighth of it (`spread.fit`). Otherwise the census lists those fetches, as it does after a rise.

**Test.** `TestNeededAllowsForTheOverlapAfterACutOfTheTTL`.

**Cost.** Other figures of load after such a cut, in model 4. The phase of the cut counts the old rate beside the new fetches, so it needed 1.6 to 3.4 times the played peak in six inputs, and a later phase 1.2 to 1.8 times.
