# The conductor's time

## The problem

On 32 workers of eight cores the play was no quicker than in one process of 32. The lottery with the most load of `halvard` at 2% took 6.4 s: 4.6 in 94 exchanges, of which the median troupe took 2.9, and 1.5 on the conductor between them. An even split of the troupes' work would have been 0.3 s.

## How it was measured

The machine was too busy for waits to tell. So a scratch build ran each parallel loop's turns one after another, timed each by its thread's processor time, and scheduled them on ideal cores. That gives a *span*. It had 16 troupes of eight threads, real encoding and decoding, 5 ms for a round trip and 200 MB a second into the conductor. It has no slow machines, and its processor times are those of a crowded host. Beside the machines' logs it matched the median troupe, and the slowest added half again.

## Profile and roofline

These are spans in milliseconds. Each run gave the same shares and events.

| | Most load, before | After | Records, before | After ac1e136a |
|---|--:|--:|--:|--:|
| The cast | 210 | 140 | 150 | 160 |
| Troupes at work | 650 | 490 | 420 | 320 |
| Encoding, and packing cues | 170 | 100 | 140 | 80 |
| Round trips | 475 | 435 | 405 | 365 |
| Bytes | 460 | 390 | 200 | 165 |
| Decoding | 290 | 130 | 220 | 65 |
| The conductor, between exchanges | 1,080 | 510 | 690 | 395 |
| **The span** | 3,350 | 2,190 | 2,240 | 1,570 |
| Exchanges | 95 | 87 | 81 | 73 |
| Million points | 98 | 84 | 42 | 33 |

The cast's code did not change, so its row shows the noise: about a quarter.

Points are what costs. Two sites are saturated for 88 days, so every try there is told: 45 million, in 15,000 pages. A troupe has 150 to 230 of a page's 1,024 seconds, so adding up within it saves little. A daily storm then lets the frontier move only one to three days at a time, however wide the window. The floor for this design is about 70 exchanges and 50 million points: 1.4 s.

## What each change gained

| Change | Input | Before | After |
|---|---|--:|--:|
| A block keeps each way's tries apart, and takes a page's run at once | Most load: adding up, core-seconds | 2.3 | 1.3 |
| A saturated lane passes over tries that cannot change its share | Correcting | 1.5 | 0.45 |
| Decoding in order, into memory that is used again | Decoding | 2.3 | 0.95 |
| Sorting runs and not points, and adding them up in a page of cells | Encoding | 5.9 | 3.3 |
| A site counts its late beats before it adds any | That step's span, ms | 143 | 61 |
| One packer for all cues | Packing, ms | 43 to 65 | 26 to 30 |
| Floods in a table like the tries | A quarter of `recurring`: correcting, core-seconds | 1.2 | 0.8 |
| A lead of one and a half windows, for two | Most load: million points | 95 | 84 |
| A storm narrows the window at once, and calm ones grow four times as wide | Exchanges; million points | 95; 98 | 90; 95 |
| The last two, which apply only to far troupes | Spans of `echoing-storm` and `nightly-storm`, s | 3.8; 4.5 | 3.6; 4.3 |

Two more changes can show only on machines, and neither was timed by itself.

- **Rounds give way to exchanges.** Beside a round of verdicts, an empty exchange took 30 to 50 ms, and otherwise 10 to 20. Go looks at the network only every 10 ms while all its threads are busy. The price is a slower round on those workers, which a `no-go` waits for.
- **A crew prefers one coordinator's workers** by 1.4, for 1.1. The quickest exchange was 8 to 10 ms when its last troupe was behind the other coordinator, and 6 to 8 in small crews.

## Tried, and not kept

None of these was committed.

| Option | Outcome |
|---|---|
| Windows of up to 48 days, also in overload | 62 exchanges, but 116 million points. A flip has the actor's whole lead withdrawn and told again. The span rose from 3.4 s to 5.0 before the conductor was quicker, and from 2.7 to 3.1 or 3.8 after |
| Growing a window up to 16 times at once, by its points | 63 to 80 exchanges and 111 to 128 million points, for spans of 2.8 and 3.2 s |
| Adding to a rhythm without a branch | No gain that could be seen. It stayed, since it is no longer |

## Not built

- **Sending the far part of an answer later,** so that it travels and is added during the next exchange. Under half of the points lie beyond the next window, so it would save about 0.4 s, for a second call with failures of its own.
- **Building one site's blocks on several threads.** It is a third of what the conductor still takes: 0.2 s here, and 0.5 of `starved-spill`'s 6.8 in one process. Each stretch of pages would need its own rhythms.
- **Bounds for a whole troupe.** A third of the points are for pages that never drop a query, since the sum of 128 threads' peaks does not fit.

## Wrong guesses

- **That fewer exchanges were the cure.** They are a seventh of the span, and each way to have fewer cost more in points.
- **That a rhythm's phase could be counted from any second.** Joining two takes a phase for a second. `TestPlaysWithoutFiguresEndAlike` caught it.
- **That encoders could be pooled.** One that is first used in a test's bubble cannot leave it.
