# Clients of a Knot that cannot validate never get a set that has expired in it

**Found by:** the developer, in a held-out run of the lab (`resolved-156` of seed 24611, Debian 12). It is still open.

**How it showed.** The signer resumed four hours before its signatures ran out. A systemd-resolved 252 behind a Knot that lacked the signing
key then logged `signature-expired` and failed for an hour, where the model says `validates`. It did so in all nine repeats, with three builds.

The smallest form is in `internal/lab/testdata/failing-knot`. There, with fixed anchors in the client:

| Cache | Client | Really |
|---|---|---|
| Knot 5.6, without the signing key | systemd-resolved 252, Knot 5.6, PowerDNS 4.8 | fails for 2 to 3 hours |
| Knot 5.7, without it | PowerDNS 5.2 | fails for 3 hours |
| Either, without it | Unbound, BIND | validates |
| Knot 5.6, with it | systemd-resolved 252 | validates |

The cache's restart is not needed.

**Cause.** A Knot that cannot validate asks the root again at each query, and the model has it hand on the latest reply. The real one asks too, but
goes on giving an earlier set to clients that disable checking, even after that has expired. It stopped three to six hours after the expiry.

**Why it is not fixed.** What ends it is not known. One of the cache's probes came after the signer had resumed and did not end it, and the next coincided with the recovery.
A rule needs that bound, and a reason why Unbound and BIND escape. Making such clients `unknown`, [as behind PowerDNS](powerdns-repeats-an-expired-set.md), is the likely fix. It has not been tried.

**Test.** `TestAFailingKnotHandsOnAnExpiredSet` in `internal/lab`, marked as a known issue.

**What was guessed wrong.** That the scenario's second cache, a dnsmasq that fell silent in the same hours, played a part. The client fails without it.
