# One rule for overload

This mechanism has been replaced: see [exact-overload](exact-overload.md).

## Problem

At 33345c2 three mechanisms settled overload, and each had inputs on which it took minutes. A storm that came back twice a
day was stopped after 420 s on 64 cores, nearly all idle. The rules were also too hopeful: with a flood and ordinary fetches
each at 80% of a site's capacity, none of 48,000 resolvers failed, where a site would drop three queries in eight.

## Two designs

**Tickets** (built in 42f164d, removed in cfe0def). Each resolver that meets overload becomes twelve bytes, in the bucket of
the second in which it is next due. One thread holds an exact lottery in each second. Those whose tries are used up wait as a rate.

**Counts first** (8124f48). A census of an undisturbed pass, a recurrence over the counts, and then each resolver draws against the shares.

Both need a pass over the resolvers before and one after. The table has only the serial step between them.
These are single runs on a shared, busy machine. The storm is `examples/storm`, with counts and capacities scaled up.

| Input | Tickets | Counts first |
|---|---|---|
| Storm, 2 million | 1.5 s, 0.2 GiB | 1 ms |
| Storm, 20 million | 11.5 s, 1.3 GiB | 1 ms |
| Recurring, 2 million | 75 s: 1.9 billion tries, and 21.6 million overloaded seconds | 0.8 s |
| Recurring, 20 million | Given up at 120 s, on day 126 of 485 | Not measured |

The tickets' figures flatter that design in one way: only fleets that restart together and resolvers with one site got tickets,
and all keys were in order. They slight it in another: it played those tickets' quiet fetches too, and was not tuned.
It was not tried on several threads or machines. A starved site makes every second depend on the last, and the second of a small
site has too little work to share out. It also needs a second copy of the resolver's rules.

A third way, repeating whole passes until the load stops changing, was not built. Each pass can only correct one more storm.

Counts first is kept. It is far more than twice as fast, which was the price set for holding capacity only on average.

## The yardstick

`reference.PlayEveryQuery` (d7cedea) runs the real resolvers, but each try and each query of a flood enters a lottery in its own
second, which never passes a capacity. It uses neither `Solve` nor `Wait`. It shares the model's assumptions about when programs retry.

The table has the rule's excess over it, as means of three seeds with 1,500 to 4,000 resolvers. Minus is hopeful.
"At first" is the rule at d7cedea, against the yardstick as first written. A star marks what is over 5% but within the spread between seeds.

| Case | Failing | User-seconds | User-seconds at first |
|---|---|---|---|
| One storm, over UDP or TCP | +1% | +2% | +12% |
| A storm that barely overloads | +5%* | +8%* | +193% |
| Losers come back every 15 minutes | 0% | 0% | |
| A storm that echoes | 0% | +1% | +9% |
| An echo meets less capacity | 0% | +1% | +10% |
| An echo of BIND's probes | −1% | +4% | −100% |
| An echo of Knot's probes | −2% | +1% | |
| BIND's first probes are retried as one | +1% | +2% | |
| A storm that recurs | 0% | 0% | +31% |
| Two fleets of one class | +2% | +1% | +5% |
| A slow surge | +1% | +1% | −25% |
| Five programs | +1% | +2% | +13% |
| Timeouts spill into TCP | +1% | +4% | +6% |
| Retries keep a site down | 0% | +1% | +4% |
| A starved site | 0% | −1% | −5% |
| A starved site of probes | 0% | −4% | −17% |
| An outage ends | 0% | +1% | −4% |
| An outage moves its load | 0% | +1% | −8% |
| A fleet starts during an outage | 0% | 0% | |
| A flood and fetches at 80% each | 0% | +2% | +13% |
| **Probes in step beside a short TTL** | −1% | +7% | |
| **BIND's probes are retried before the cache expires** | 0% | +6% | |
| **A starved site of BIND's probes** | +5% | +94% | |
| **A starved site spills** | −1% | −9% | |
| **The same, with pauses fixed at a minute** | −11% | −65% | −3%, with pauses at random |
| **Chance overloads a site of 4 a second** | +332% | +277% | |

In clearly overloaded seconds, the replayed resolvers got within 1% of the capacity in three cases, and 11% less in the minute after an outage.

Of 100 random cases that nothing was tuned to (seeds 2001 to 2100), 81 agree, in 18 of which nobody fails. 17 are gloomy, by up to 97%.
Two are hopeful, by 8% and 30% of the user-seconds. In one that agrees within the spread (2058), the rule has nobody failing for the yardstick's two.

## What the yardstick found

Three faults gave `validates` where resolvers fail, or left out a whole storm:

- BIND's probes that fail together leave the cache alone, so the caches expire together later. The rule had 0 failing for 1,026.
- Probes beside a TTL of under an hour were counted as steady load, though a fleet's are in step with its fetches.
- A site whose mean load was just under its capacity dropped nothing. The rule had 0 failing for 140. It now allows for chance, and overshoots.

Others changed amounts. The TTL was treated as exponential, so a queue took twice as long to build. A surge that filled part of a block
was spread over all of it. A tick that had been cut short earned a longer one. Pauses after an outage were taken as random.

## Wrong guesses

- The first yardstick gave every pause after overload a random length, as the rule did, so the two agreed on a wrong answer. Only a comparison
  with 33345c2 showed the storm example's failing time halved. A client's pause of a minute or more is now kept to the second after a burst (7b14396).
- Both sides then still retried a probe at random, so most of BIND's losers renewed their caches in time: 1,037 failed in its echo. With the exact hour,
  3,276 do, for nine times the user-seconds. `Solve` now follows such retries as a wave, and the expiries as another. That costs up to a third more
  on five large inputs, and takes `echoing-storm` from 0.2 s to 0.6 s.
- Leaving out the retries of a program whose clients reset the probe timer seemed safe. It made one random case 50% too hopeful.
- The first lottery used one order for both transports, so the winners over UDP were first in line for TCP. The rule was blamed for errors of 40% to 60%.
- The misses at small sites looked like noise. Most stayed at eight times the size, and were the faults above.
- Following steady BIND probes to their very expiry made short ticks breed more, and one case took over 12 s. They are a pool now (dfb7cd7).
- Thin echoes cut ticks to a second, which gives every other wave a thin echo. Dropping those under a millionth of a resolver took `early-switch`,
  at a twentieth of its size, from 11 s to over 30. Spreading them over a grid (cba099e) took it to 6 s, but `random-14` from under 2 s to over 15. Neither was kept.
  The cause was narrower: a trickle of failed probes was followed as a burst. Without that, the full size takes 2 s instead of over 30 (dceda17).
- Working out each kind of try once for a whole fetch saved nothing, since most fetches have few tries.
- Allowing for chance at TCP made things worse wherever an overloaded UDP hands on the same number in each second.

## Limits

- **In lasting overload the rule draws every client's pause.** Exact timers gather the losers into clumps, between which a site idles.
  That is the −65% above, and the largest hopeful error known. It is −62% at sixteen times the size.
- A program with `probe_jitter` retries a defeated probe at random, with its mean, in the rule and the yardstick alike.
- At a starved site the counts have BIND's cache expire after every failed probe, even if a client has just renewed it. That doubles the user-seconds.
- A wave keeps a fixed pause for 32 bursts, and then waits at random.
- The rule does not see that a probe between two bursts may end a failure. That makes fleets of `rfc5011` up to a quarter too gloomy.
- A site always serves its whole capacity here, so retries prolong an overload but cannot make it permanent.
- `Solve` is serial, and costs its ticks times the classes that stir. It took 0.2 s on `halvard`, 0.5 s on `many-steps`, 1 s on `stranded` and `nightly-storm`,
  3.6 s on `ttl-30m` at a twentieth of its size, and over 6 s on `random-2`, whose echoes last for a million single seconds.
