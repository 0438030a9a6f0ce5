# A dated start fixed the hour of each fetch

**Found by:** a review of a fix, and the lab's scenarios on the knife edges.

**How it showed.** One PowerDNS with all the users restarted 220 days before eight hours of bad signatures, and every seed was a `go`. So was a BIND that restarted 14 hours before such a fault, which failed in the lab.

**Cause.** The replay at other hours changed only the draws, and left out the single restarts of those who follow RFC 5011. It took the first probe after a restart to come on time. A real BIND also keeps the probe that it had stored, and a Knot probes for a read-only file of anchors too.

**Fix.** A second series of replays keeps every date, and has each timer end up to a tenth early. That covers any source of a start, and the drops in the burst of its own restart. A third stands for those further probes, by two new profile settings. At first it also shortened copies that probes renew, which spoiled a `go` that just bridges a day without replies. Timers that end late were rejected: the rules rely on no copy outlasting its TTL.

At first the third series only dropped a BIND's single restarts. A test against the real program found a false `go` after a monthly restart, an install, an outage or a second restart. Now the replayed resolver carries the stored time over any start, and probes then after half of them. With over 1,024 restarts in a plan, some are still passed over.

**Test.** `TestNoGoRestsOnTheHourOfOneResolversFetch`, `TestNoGoRestsOnAFailureThatWasMissedOnTheEdges`.

**Cost.** Two or three times as many replays. No record changes.

The stored probe was at first tried only with `state: kept`, which missed a disk that turns read-only later.
