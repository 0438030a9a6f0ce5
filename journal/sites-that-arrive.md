# Sites that arrive or change

**The problem.** A record refused a new site, and any new setting but a rate. A rollover takes two years, and the root will change in that time. About 80 places in the simulator read a site's share, delay or reply size as a constant, and many sum those up over the whole plan. A later change must reach no earlier report, because a key with two results stops a run with an alarm.

| Option | Why not, or why |
|---|---|
| A site that is in an outage until it arrives | An outage puts clients in doubt and moves tries, so the past would change. It does nothing for settings. |
| Give each of those places a time | Each must then also tell the automaton when its answer ends, and every sum over the plan could leak the future. |
| A mend for every resolver | Mends are promises to the gate and to `explain`, and nothing keeps a later one from earlier phases. |
| **A `World` for each layout, and a Life event from one to the next** | Chosen. Before the first change a resolver has the very World that it would have had, and the rules stay as they are. |

Only the last was built.

**The design.** Every layout has all the sites, so that lanes keep their numbers. One that has yet to arrive mirrors the first with a share, which leaves every minimum, maximum and union as it was. The layout's number is part of a resolver's State, so the automaton, lulls and runners go on working after a change. What is worked out once for a life (hazards, lapses, paths of denials) takes each World's answer for its own time. Reports and stored shares list only the sites that have arrived.

**Simplifications.** Every resolver draws its home again at a change of shares, although fewer would have to move. Bounds on propagation keep the widest range so far. From the first change of a limit on connections, the rate holds throughout.

**What the random tests found.** The first 66 inputs passed the test of earlier phases, and I took that for enough. The next 330 had 9 failures.

- Cutting the paths of denials to a layout merged some that had been counted apart, which moved `needed` in earlier phases. Paths now carry their layout instead.
- A stand-in took its World from the Player's resolver, which is a stale one while a runner asks for an edge. One input then had `response-too-large` twelve hours before `max_reply` fell. It now takes the World of its shape. 395 inputs had equalled the plain scheduler with this fault in place.
- A coasting resolver used what another had found about its errand in an earlier layout, and missed a drop (1 in 300).

**The checks, after those fixes.** Of 950 fresh inputs of eleven kinds, none has one key with two results, and 949 keep their earlier keys. In the other (3389), the change is the run's first date and falls on the phase's end, which a phase's key covers, as it does for a new rate. 131 fresh inputs equal the plain scheduler, and so do 7 of 8 with over 20,000 resolvers; the eighth was stopped after 80 s. Before the last two fixes, so did 399 of 400 (262 or more with drops; the other was too slow for the plain scheduler), and 2,500 equalled single steps.

**A second look** found four rules that forgot the layout before (bugs/a-layout-forgot-the-one-before.md), and settled two leads.

- In case 3389 the phase gets another key, since everybody begins again in its last second and sends nothing. Its records stay, and the test now demands that of every earlier phase. Moving the first date past the change would have had everybody begin in the new layout, and so meet it at once.
- A first `max_reply` over 1,452 bytes gives rows from captures a candidate that loses fragments. That leaves their own records alone, and raises `needed`. But a row that had no other candidate becomes opaque, so its clients are `unknown` before the change too, and the earlier digests move. That was [fixed later](bugs/larger-replies-made-a-cache-opaque.md).

After those fixes, 600 fresh inputs kept their earlier digests, and 500 plays that were cut short contradicted no whole play. 40 inputs of 20,000 resolvers equalled the plain scheduler. The random tests of reuse, revisions, resumed runs and stories passed once with every input reshaped. A storm of 67,000 resolvers with four layouts had the same reports in one process and on three workers.

**Cost.** With a site that arrives in mid-plan, on eight shared cores and one run each, the earlier phases' reports were the same byte for byte:

| Input | Core-seconds without | With |
|---|---|---|
| 500,000 resolvers in a storm | 5.1 | 6.5 |
| 2 million, whole rollover | 198 | 156 |

The second is a different load, since the new site relieves the others. Plans with dozens of layouts were not timed.
