# Resolvers that meet a signature's end

## Problem

`bad-clocks` and `expired-copies` each took 700 to 900 core-seconds, twenty times what `halvard` does. The target was 300.
In the first, half of the resolvers have clocks that are up to 20 days off. In the second, signatures have less time left than
the TTL, and the top caches' clocks are behind. So in each signing cycle a resolver's cached set is cut short by its own clock,
its probes come at half the time that is left (RFC 5011 section 2.3), and many fail for a while. No proof covers such events.

I played every hundredth resolver, counted the events of each group and program, and read traces of the dearest.

| Events played, scaled to the whole | `bad-clocks` | `expired-copies` |
|---|---|---|
| At first | 564 million | 4,402 million |
| Fetches every 5 seconds, behind a cache that only tolerates its copy | 1 million | 1,794 million |
| Proofs made again and again as a drifting clock nears the moment | 160 million | None |
| Left | 407 million | 2,680 million |

What is left is 4 to 17 events in a cycle, for 73 and 365 cycles.

## Options

Each was timed beside the one before. Records and both counts of load stayed the same throughout.

| Option | Commit | Result |
|---|---|---|
| **Inherit the TTL first,** and ask about the signature only as far as that | 4e0bb93 | A third off `expired-copies`, together with an allocation in each fetch from a cache. |
| **Walk:** after an event that cannot be repeated, compare no states until one promises a skip | b467246 | 22% off `expired-copies`, and up to 12% off `bad-clocks`. |
| **Work out when a drifting clock shows the date,** where proofs kept half their distance from it | 1aa3952 | 28% of the events of `bad-clocks`. |
| **Keep a clock that meets a signature's end in each cycle out of the automaton** | ae806f2 | A tenth of such events found an edge, and the search had doubled the cost of `expired-copies`. Leaving after 24 misses cost 11% to 28% more than never entering. |
| Also walk whenever proofs have long been fruitless | 8b2ce1b | A fifth more events, for 9% and nothing. Removed. |
| Prove that asking and validating change nothing, and play only the half of a fetch that sets the timers | cfff116, 4059465 | 8%, or 15% with the last, and nothing on `bad-clocks`. It had to know about loss, overload and sizes again. Removed. |
| Jump over signing cycles that repeat exactly | Only counted | 0.1% and 24% of the events lie in a cycle that begins as the last two did. Drift, jitter and the caches' own rhythms see to that. |
| Pass over a whole life between two restarts in which only timers change | Only counted | 2% and 27% of the events lie in one. 90% and 47% lie in a life with a failure. |
| Let a forwarder's probes keep their usual interval | Not built | It would change when keys are first seen, against the RFC, for the sake of speed. |

## Choice

The first four. The two that were only counted cover mostly healthy resolvers, and neither could take more than a quarter.
Those that fail need their timers to the second, since the timers say when each failure begins and ends.
And `check` warns of a plan like that of `expired-copies` (`signature-margin`), so it should not shape the engine.

## Result

**Both targets were missed.** At full size, in one run each on a busy machine, `bad-clocks` took 335 core-seconds and `expired-copies` 512.
Of the first, 36 go on the draws of fetches that come every 5 seconds in lasting overload, and 25 on the minute curves.
The second is 2.6 billion events, at about 180 ns with their proofs.

A smaller population gains nothing, since a far larger share of it is in the two counts of load. With a twentieth of the resolvers and
of the capacity, `expired-copies` takes 45 core-seconds, as it did at 76e6ec1, and `bad-clocks` 70 where it took 43.

## A later look

Most steps that are left in `bad-clocks` belong to [overload](many-defeats.md). A resolver whose tolerance lets an expired set through
fetches it every 5 seconds, and so loses about 500 fetches. Drawing for 64 fetches at once (9a72a22) shortened the search for
those. I also let such a resolver into the automaton from each defeat on. Its clock puts it in one of hundreds of classes, most of which
stay below their quorum in one worker, and the verdicts took 9% longer. That was not kept.
On a cluster `bad-clocks` then took 344 core-seconds, and over 3 seconds between its passes. Both targets are still missed.

## Wrong guesses

- Letting a cache's TTL hide the signature's date had been tried before, and dropped for saving 4% ([skipping](skipping.md)).
  Its gain lies in 2% of the resolvers, some with 150,000 events each, which a small sample misses.
- I took the asking half of a fetch for the dear one. A fetch's profile is flat, and its second half still cost 45% of the whole.
- Events were not even the main cost of `bad-clocks` at first. The census took 300 of its 710 core-seconds, since each of those
  probes was a level of its own. It fell to 60 when such fetches lost their level and the sample became smaller.
- The dearest resolvers of two random workloads had right clocks. With validation off, each fetch began a spell of no load, and so was played.
