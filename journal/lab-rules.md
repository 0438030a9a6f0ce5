# Making the model agree with real resolvers

**Problem.** The profiles began as a reading of each program's source. Only running the programs could show what that
reading had missed.

**Method.** Tune on seeds 1 to 7, turn each disagreement into a rule or a repair of the lab, and then run a fresh seed.
The held-out figures are in [the manual](../docs/internals/testing.md#real-resolvers). To reach rare cases sooner, some tuning runs used a
private variant of the generator in which every chance was at least 35%.

| Seed | Generator | Scenarios | Disagreed |
|---|---|---|---|
| 1 | ordinary | 240 | 3 |
| 2 | ordinary | 570 | 4 |
| 3 | raised chances | 780 | 10 |
| 4 | raised chances | 1,440 | 11 |
| 5 | ordinary | 1,800 | 0 |
| 6 | raised chances, and dnsmasq as a cache | 1,760 | 19 |
| 7 | raised chances | 1,860 | 2 |

## The held-out runs

There were three, each of 3,900 scenarios, because the first two had missed failures. A seed that led to a repair no
longer counts as held out.

| Seed | Disagreed | Missed failures | What followed |
|---|---|---|---|
| 2027 | 10 | 4 | Two faults of the lab's clock, below. Nine of the ten then agreed. |
| 2028 | 4 | 1 | `bind-414`: BIND's stall also happens on a read-only disk, so the rule was widened. |
| 2029 | 1 | 0 | Nothing. |

- **A reply that takes no time** (`unbound-333`, `-410`, `-677`, `-801`, `bind-948`, `knot-791`, and probably
  `powerdns-266`, which did not repeat). After its cache had been off, an Unbound went on failing now and then for
  weeks. It stopped once each reading of the clock took a microsecond. One scenario of seed 4 had shown much the same
  after a root outage. It was put down to Unbound's own back-off, which was probably wrong.
- **A late wake** (`bind-153`, `bind-935`). When a revoked key's removal and a new key's hold-down end together and
  the lab's step came after that second, BIND logged "del not exact" and stopped refreshing. The lab now stops in that
  second. A real BIND [does not stall](bugs/bind-that-wakes-late.md).
- **A jump during a fetch** (`bind-104` of seed 2030). That stop did not wait for dropped replies to time out, so a BIND
  that loses fragments saw its fetch hang for an hour, and stopped refreshing in the same way. Four of six variants of the
  scenario failed, and none once the lab waited. Seed 2031 was run after that.

## Rules found

| Setting | What the real program did |
|---|---|
| `saves_only_published` | BIND trusts a key that was shipped early only in memory. A restart during its hold-down loses it. |
| `stalls_without_state` | A new BIND that cannot verify its first reply asks once more and never again. After a back-out it validates, learns nothing, and fails at the second switch. So does one on a read-only disk. |
| `stalls_at_removal` | If the probe that should forget a revoked key gets no reply, BIND logs "del not exact" and probes no more. It was the one missed failure of seed 84457 on Debian 13. In 17 variants on both releases, only the removal mattered, and not the end of a hold-down. A bogus reply does not do it, and a restart mends it. |
| `stateless_until_verified` | Until then BIND has no state, so a package update does rescue it. |
| `retries_only_silence` | After an unverified reply BIND waits a whole refresh interval, not an hour. |
| `learns_only_what_it_writes` | BIND keeps running on a read-only disk, but no key becomes pending. |
| `static_needs_writable_state` | BIND refuses to start on a read-only folder even with static anchors. |
| `max_reply` | Caches truncate at their own limit, whatever buffer the client offers. |
| `stays_on_tcp` | Knot without TCP never returns to a cache that once timed out. |
| `drops_cd_when_off` | Unbound stops setting CD once it has no anchor, so a failing cache above it starts to matter. |

dnsmasq also gained `shrinks_on_timeout`, and systemd-resolved lost its fall-back to TCP. Two disagreements were the
model's own: a resolver that was already running had been missing an early-shipped key "for ever" and dropped it at
once, and it did not count as stored a published key that its image held.

The first four BIND rules were traced in `lib/dns/zone.c`, and `stays_on_tcp` in `lib/selection.c`. The others rest on
experiments alone.

**Random scenarios were not enough.** No generated scenario showed BIND's stall, although it makes the model say
`validates` for a resolver that fails for good. It turned up in a log that was being read for another reason, and a
scenario written for it failed at once. More such rules may remain.

## What was left out, and why

- **dnsmasq as a cache.** It was in the chain in 16 of seed 6's 19 disagreements. Some are the model's (dnsmasq hands
  on its client's CD bit), and the rest look like the lab's (one process, blocked by a client's TCP connection). It was
  taken out of the generator after these results were seen, and is listed as a limit.
- **Clocks that are wrong for only part of each signing cycle.** At five days behind, model and programs agreed. At an
  hour or twelve behind, the outcome depends on whether a refresh falls in the gap, and they often did not.
- **`stays_on_tcp` errs towards failure.** Behind two caches, Knot was stranded in some runs and not in others.

## Deciding what "observed" means

A hand-kept list would go stale. Instead a test changes each setting in turn and asks whether the model would then
contradict a known situation, and CI confirms those situations against the real programs. This marks fewer settings
than were seen in passing: `keeps_missing_for` matched in a 460-day run, but no kept situation is that long.

## Clocks that are wrong for part of each signing cycle

The outcome hangs on the hour of a resolver's refresh, which the model draws. With that hour fixed by `born`, BIND and Knot
with clocks 4 and 12 hours behind agreed with the model in 10 of 12 trials on Debian 13. In the other two the model failed
them and they validated, with a refresh within an hour of the gap's end. So this is no bug in a population's counts. But a
real BIND two hours behind failed for good where the model's validated, so [the lucky ones are now `unknown`](bugs/slow-clock-validated-by-luck.md).

## Held-out runs of model 4

Seeds 801 to 805 guided the [wider generator](bugs/lab-had-no-past.md), in 2,250 scenarios. A run that missed a failure was stopped, and the next had new seeds.
Seeds 58133 and 77419 were stopped early because a rule changed.

| Seeds | Scenarios | Missed failures |
|---|--:|---|
| 36467, 82759 | about 400 | [A missing cookie](bugs/bind-misses-a-cookie.md), and [a dated image](bugs/dated-image-undid-a-restart.md) |
| 27541, 64019 | about 830 | [An expired set in PowerDNS](bugs/powerdns-repeats-an-expired-set.md) |
| 45307, 93251 | 2,040 | None |
| 24611, 24612 | 2,040 | [An expired set in a failing Knot](bugs/failing-knot-hands-on-an-expired-set.md), and [a hold-down that ends at the switch](bugs/probe-between-switch-and-hold-down.md) |
| 51200, 51201 | 2,040 | [An expired set in a cache that lacks the new key](bugs/stale-cache-hands-on-an-expired-set.md), [an overdue copy](bugs/lower-cache-kept-an-overdue-copy.md), [a BIND that stays on UDP](bugs/bind-stays-on-udp.md), and [one that was the lab's](bugs/lab-began-without-an-observed-signer.md) |
| 61300, 61301 | 2,040 | [A mended clock](bugs/mend-of-a-clock-moved-the-hold-down.md), [a reply that dnsmasq relayed](bugs/powerdns-kept-a-reply-that-dnsmasq-relayed.md), and [one that was the lab's](bugs/lab-began-without-an-observed-signer.md) |
| 72400, 72401 | 2,040 | [A PowerDNS with three sites out](bugs/slow-servers-failed-nobody.md) |
| 61300, 61301 | 2,040 | [A mend that sets a clock back](bugs/mend-of-a-clock-moved-the-hold-down.md), [PowerDNS behind a dnsmasq](bugs/powerdns-kept-a-reply-that-dnsmasq-relayed.md), and [the lab's again](bugs/lab-began-without-an-observed-signer.md) |

In seed 51200 the real `powerdns-28` always fails for the first hour of a phase in which the model's recovers at once. PowerDNS keeps a bogus set for an hour in both, and
the model's retry fell in the very second of the step. With the install that starts those retries half an hour later, both fail. The lab counts that as a slow recovery.

## The false `fails` of those runs

These are from seeds 45307 and 93251. Each was tried again with one thing changed. Only the last showed a rule that was wrong.

| Scenario | What the trials showed |
|---|---|
| `bind-15` | The lab gave no state to a BIND that has always run with a wrong clock, so it trusted every key once that was mended. Given one by `learned`, it fails as in the model. With `born`, both validate. |
| `unbound-128` | Its cache's cache was off, and it kept its client waiting for 35 s. The lab counts that as an answer, but a stub has given up by then. |
| `bind-83` | Its cache held an expired set. Of eight BINDs behind such a cache, with both kinds of anchor and cache on both releases, three failed for 6 to 13 hours. So it was lucky. |
| `resolved-4` | The same for a Knot that was restarted along with that cache. Restarted an hour later, it fails on Debian 12 and not on 13. Without a restart, all 12 failed. |
| `unbound-136` | The lab restarts a resolver to give it a state, which ended the sleep that its clock had caused. Without `learned`, every phase agrees. |
| `dnsmasq-76` | Its clock was 15 days ahead, and it recovered in the very second of each signing. So its dnsmasq cache seems to pass each query for the key set on. [It does, and the model now has that](bugs/dnsmasq-cache-handed-on-its-copy.md). |

## Held-out runs of model 5

The generator now draws [the root's transport](root-transport.md) and up to 13 sites. Seeds 4201 to 4203 gave 780 scenarios without a miss. Seeds 90410 and 90411 gave 2,040, with two:

| Scenario | What the trials showed |
|---|---|
| `unbound-44`, Debian 12 | [A bogus reply makes Unbound set the CD bit.](bugs/bogus-reply-brings-cd.md) |
| `bind-75`, Debian 13 | Its clock was 13 days ahead, and a mend set it back on day 10. In the lab it had accepted its anchor only at the plan's start, which was then in its future, so it trusted nothing. One that has always run has an older anchor. Begun a hold-down earlier, it agrees in every phase. |

A repeat of the second stopped with a port in use, as two dnsmasqs were switched off. Their children for TCP hold the port too, so the lab now waits for those to end.

Seeds 110801 and 110802 gave another 2,040, with one miss. They ran at 24cb402f and 7182c833, and the model of an hour later gave the same verdict in all 10,849 phases.

In `resolved-123` of Debian 13, a clock is so far ahead that it rejects a set 11 hours after a step has replaced it. Whether the cache above still holds that set depends on the hour of its refresh. The real one did, twice. The model draws that hour, and fails the phase on 20 of 40 seeds, though not on the scenario's. That was first put down to a knife edge. But a `validates` that is only a draw is wrong for a slow clock, [and so it is for a fast one](bugs/fast-clock-validated-by-luck.md).

## Short scenarios on the knife edges

A tester wrote another generator, which was not kept: plans of 12 days with one or two faults of the signer, the sites or a ZSK roll, checkpoints a day or two after them, and chains of two to four resolvers. It kept off no knife edge. Of 900 scenarios on both releases, 11 had a missed failure, and in 166 others the model failed a phase in which the program was spared.

| Missed | Why |
|--:|---|
| 4 | [A cache hands on a set that has lapsed.](bugs/bind-hands-on-a-lapsed-set.md) Mended. |
| 3 | The lab's own fault: a frozen site served the bad data signatures of the moment. Mended. |
| 3 | A real cache fetched at another hour than the model's. By the root's log, a BIND kept its earlier daily probe after a restart, a BIND with validation off fetched only when a client asked, and a Knot's daily fetch fell into a fault of five hours, where the model had drawn another hour. This is a known issue. |
| 1 | BIND 9.20 kept a set with two bad RRSIGs until its TTL ended. With one it recovered at once, as 9.18 did with two. This is a known issue. |

Another 250, with outages and wrong clocks, had two. In one a set had lapsed only by the cache's clock, and the rule now goes by that. In the other, which shows in about one run of four, a BIND without the new KSK handed on data that only a removed ZSK had signed, until its TTL ended. Unbound, BIND and PowerDNS all failed directly behind such a cache, where the model has them validate throughout. This is a known issue.

The gain came from the checkpoints. The usual generator forgives a failure that lasts up to a TTL longer than the model's, so it cannot see a slow recovery.

## A BIND that starts 400 days behind

Unlike model 3, model 4 lets it recover if its keys are older than that, by `published_since` or an observation. With a key published 395 days before the start, real BINDs of both
releases agreed in every phase: restarted on day 20, 43 or 55 they failed for the ten minutes until the clock was set, and on day 2 for good. Two more were given `learned` near the start, and
failed for good where the model recovers. But the lab writes such a state with keys accepted on that day, which an observation does not say. `born` describes a state that young.
