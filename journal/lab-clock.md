# Giving real resolvers a fast clock

**Problem.** A scenario is about 130 days of a real resolver's life, and the check needs thousands of scenarios on a
machine that is busy with other work.

**Options.**

| Option | Result |
|---|---|
| libfaketime, with real timeouts and a wait for 2.5 ms of quiet | Not built. Trials made before the lab existed took about 20 s a scenario. It also needs two stub libraries, so it needs a compiler anyway, and its timeouts run on real time, which load can trip. |
| A clock library of our own, on a page shared with the lab | Built. The 130-day base plan took 1.0 s for Unbound and Knot and 1.3 s for BIND. |
| The same, with each trial pinned to one processor | Chosen. On three scenarios, processor time fell from 4.2 to 2.4 s, from 1.1 to 0.7 s and from 1.0 to 0.6 s. The lab and the resolver only ever take turns, so waking a second processor was pure cost. |

**Choice.** The library turns every timed wait into an untimed one plus an alarm, so no real time passes for the
resolver. The lab moves on when every thread sleeps and no thread has run while it looked. One tuning run of 1,800
scenarios agreed in all of them while the machine's load average passed 1,900.

## Wrong guesses

- **Whole seconds are fine enough while a resolver waits for a lost packet.** Knot's timeouts start at 20 ms. At a
  second each, it used up its ten seconds before it tried TCP, and failed where it would not. The library now publishes
  its next alarm, and the lab goes from alarm to alarm.
- **A client can give up after 20 seconds.** A forward-first Unbound backs off from a dead cache for minutes. Two and
  then ten minutes were still too short.
- **The root can leave its TCP connections open.** PowerDNS, with its TCP refused, went on using a connection from the
  warm-up for eight simulated days.
- **The library can map its page from its own thread.** dnsmasq closes every open file as it starts. In five of about
  8,700 starts it closed ours between `open` and `mmap`.
- **systemd-resolved cannot run with only loopback.** It only needs to be told that loopback is an ordinary link.

## Knot with TCP refused

Trials made before the lab existed left this case uncertain: Knot had stayed stuck after the key set shrank again.

Here it first never came to rest, and sent 230,000 DNSKEY queries in under 40 s. Each truncated reply triggers an
RFC 8145 query, which needs the key set. A rate limit at the root got through it, at 12 s for the scenario ("Run real
resolvers against a plan's signed root on a stepped clock", 2588e19). That lost, because the loop also runs against a
cache, where the root cannot limit it. Unloading the module gave the same outcome in 0.8 s: it fails from day 80 to
day 120.

The number of root addresses explains those trials. With three, four of four runs recovered on day 120. With one, four of
four stayed stuck, one of them across a restart. Knot counts a refused connection as a timeout, keeps that count in its
disk cache, and uses TCP for a server whose timeout has grown large (`lib/selection.c`).
