# Two ways in which PowerDNS fails were not in the model

**Found by:** the review of d138f83.

**How it showed.** A PowerDNS with ten anchors validated in the model and failed in the lab. A BIND behind PowerDNS 5.2
went on failing for about 21 hours after bad signatures had ended.

**Cause.** Neither had a rule. In the lab, on both releases, nine anchors work and 10, 12 and 16 do not. The other five
programs work with 16. The second needs a BIND that follows RFC 5011, whose probe meets the bad signatures. It then fails
for 24 hours behind 5.2, and recovers with its cache behind 4.8 or another program. A packet cache is the presumed reason.

**Fix.** The settings `most_anchors`, with the new cause `too-many-anchors`, and `repeats_reply_for`.

**Tests.** `too-many-anchors` and `cache-repeats-a-bad-reply` in `test/scenarios/testdata/departures`.

**What failed.** A fault of three whole days did not show the second, because the day ended with the fault.

**Cost.** One more cause. `other` counts as one anchor, however many it stands for.
