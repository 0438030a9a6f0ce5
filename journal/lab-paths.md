# Widening the lab to caches, sites and a troubled signer

**Problem.** The lab agreed with model 1 in 1,999 of 2,000 fresh scenarios, yet four ordinary situations outside its
generator gave a false `validates`: a cache that is off for hours, a shortened TTL, a withdrawal of 14 hours, and an
Unbound that holds only a digest. It also counted a bogus resolver and one that had stopped validating as the same.
With the wider generator and the stricter comparison (0fa15f2), model 1 disagreed in 26 of the first 240 scenarios.

**Method.** `--keep` saves what each real resolver did, so a changed model was compared with thousands of runs in seconds.
Seeds 203 and 204 came from a private variant of the generator with every chance raised. These runs guided the rules, so
they measure nothing. At 814e8f3, 5 of the 5,001 that were kept from seeds 202 to 205 still disagreed. The 39 that a fault
of the lab or a knife edge had spoiled were not kept.

## Chance

With several servers, a real program's fate can hang on which it picks. That cannot be compared with one verdict.
The first and last choices below hid real failures, and [were undone](worst-server.md).

| Case | Options | Choice |
|---|---|---|
| A stale root site | An address or two for each site (0fa15f2): PowerDNS kept to the last address, dnsmasq to the first, and BIND learned the new key or not by chance. Home at the first and last address (26dbddd): the chance remained. | Home is wherever it asks first in a step (1231562). That checks whether it moves on, and leaves the model's idea of a home unchecked. |
| dnsmasq behind a sound and a bogus cache | Left alone, it changed status 179 times in one scenario. Demanding 16 good answers before a recovery (0fa15f2) still left 664 changes in another. | The sound cache's replies from the root wait until all is quiet (1231562). |
| One of two caches has a stale set | Knot and PowerDNS failed on random days, and Unbound and BIND never. | The model says that the former fail. The generator gives both caches one site (6f4553d). |

The generator was narrowed four more times after results had been seen, each for a knife edge: a site that is always
stale has no cache below it (ad88c43) and no wrong clock (8b79cc0), a clock is not set in the very hour of BIND's one
retry (69895ad), and a short withdrawal outlasts BIND's gap between probes (2e191eb).

## Faults that were the lab's

- **`unbound-306` of seed 64403** looked like a missing rule. While the top PowerDNS restarted, a timer of the one below it
  was already running, and it gave errors for that step, presumably because it had met the closed port. With restarts
  that take no time (26dbddd), it failed in none of two runs, against two of two before.
- **PowerDNS behind BIND behind Knot** failed for an hour, twice in 2,400 scenarios. BIND had handed on Knot's copy with a
  TTL of 0 and no signature. That can happen in life, in one second of a day. The lab's steps made it likely (6207936).
- **PowerDNS seemed not to leave a site that is out.** It tries one address of each server's name, and the root had one name.
- **Knot seemed immune to a clock 200 days behind.** The first guess, that the zone's signatures began too early
  (4ef4eb1), changed nothing alone. It was answering from its disk cache, where the probe's name seemed to come from
  the future (41abf3a).
- **Two trials ran for ten minutes.** A silent dnsmasq got 25 minutes of patience every hour, at the pace of its cache's
  fastest timer (ad88c43).

## Rules that it found

- A BIND that starts with its clock earlier than the day on which it accepted a key takes that key for pending. If that
  leaves no signer, it fails for good, also once the clock is set.
- BIND's probe does not try another site, so a BIND with a stale home validates and never learns the new key.
- Unbound stops validating on a revocation that it finds at another site.
- A forward-first Unbound kept a lone query waiting for 10 minutes 35 seconds after its cache went off. A forward-first BIND
  asks the root at once, and also after a bogus reply.
- dnsmasq hands on its client's CD bit, so it is transparent to all clients but another dnsmasq.

The kept runs also caught a wrong skip that the differential test had passed: a BIND that loses fragments validated through a root outage (814e8f3).

## Held-out runs

Each had 2,004 scenarios. The first missed the target of 99.8% and led to a repair, so only the second counts as held out.

| Seed | Commit | Agreed | False `validates` |
|---|---|--:|--:|
| 90127 | cfe0def | 1,997 (99.65%) | 2 |
| 51349 | 814e8f3 | 2,003 (99.95%) | 0 |

Only two of the first run's seven were dealt with. So part of the difference is luck: without those two, the runs have 6 disagreements in 4,008.

| Seed | Scenario | What happened | Since then |
|---|---|---|---|
| 90127 | `knot-131` | False `validates`. A Knot without TCP never returned to a dnsmasq that had been silent while its own cache was off. Model 1 had such a rule. | Fixed (2e191eb). |
| 90127 | `resolved-324` | False `validates`, for two hours. K1 was revoked as K2 began to sign. A dnsmasq between it and two caches presumably handed on the new set, and then the old one that only K1 signs. Seed 204 had the same with PowerDNS in the middle. | Not fixed. A cache in the model offers one set at a time. |
| 90127 | `bind-98` | A withdrawal of 14 hours fell between two of BIND's daily probes, and not between the model's. | A knife edge, taken out of the generator. |
| 90127 | `unbound-91`, `unbound-329` | The model has a permissive Unbound exit at once on a read-only disk. While bogus it ran, and answered unvalidated. | Not fixed. Both fail. |
| 90127 | `bind-221` | After starts with a wrong clock, the model stops validating where BIND stayed bogus. | Not fixed. Both fail. |
| 90127 | `powerdns-260` | Without TCP, it got a smaller reply from another site than its stale home. The model fails it. | Not fixed. |
| 51349 | `knot-52` | A Knot without TCP never returned to a Knot whose two caches had been off. The model has that only a week later, when that Knot is off itself. | Not fixed. Behind a Knot with one cache it returned in two of two runs. Without the later outage this would be a false `validates`. |

## Those rows under model 4

| Scenario | Result |
|---|---|
| `knot-52` | Rebuilt: a Knot without TCP behind a Knot whose two caches are off for six hours. Model and program both fail for good, on both releases. |
| `resolved-324`, `unbound-91`, `unbound-329`, `bind-221`, `powerdns-260` | Drawn again at cfe0def. [Two led to rules, and two were luck](bugs/false-alarms-of-the-lab.md). |
