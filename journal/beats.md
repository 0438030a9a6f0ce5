# Tickets by the page, and series by their beats

## Problem

Most of `random-201` to `-250` were not decided in 30 s. A profile of all 50, at a twentieth of their size, gave the rules a seventh of the time. Keeping, telling and checking the logs took nearly half of the play, at about 560 ns for an event.

A count at full size then showed something else. With 32 threads, half or more of the tries that were told to the second lay in pages without a drop, in six of nine workloads, and mostly at under a quarter of the room. A bound is the sum of each thread's busiest second, so a site with room for fewer than a few queries for each thread is always watched. More machines make that worse.

## Options

| Option | Outcome |
|---|---|
| One list of tickets for each page, in place of each actor's log, a pile and tickets | **Chosen.** A void ticket is withdrawn by going through the window. |
| Those lists in sheaves of 32 | No gain at all. Each sheaf was a wait of 700 ns for memory, and reading ahead by hand hid only two at a time. The lists are now in one piece. |
| A watched series as two beats, which the leader adds up by their period | **Chosen.** A second costs the same for any number of resolvers, and a try needs a ticket only if its page drops enough. |
| Watching everything, with no bounds | 199 core-seconds against 180, on twelve inputs at an eighth of their size. It would be even at full size, and simpler, but it moves work to the leader. |
| Unfolded and ungrained bounds for a nearly full site | Deleted: 186 against 181, since watching is now cheap. |
| Dealing actors to threads by their home | Not built. Bounds would be tight, but one starved site would be work for a few threads. |
| Withdrawing by a replay against the last round's shares | Not built. Every changed guess would have to be checked at once. |

## What each change gained

These are core-seconds of the play alone, at a 25th to a quarter of full size, on a busy machine. Where a row has several inputs, from the fourth on, both builds ran at once on the same cores.

| Change | Inputs | Before | After |
|---|---|--:|--:|
| Tickets by the page | Eight | 101 | 89 |
| That, and counting a site's lines in one pass for six TTLs | Eight others | 189 | 146 |
| Beats, and tickets only where a page drops | `random-216`, for each day | 1.5 | 0.65 |
| | `random-221`, for each day | 0.67 | 0.46 |
| | `random-201`, `-202`, `-204`, `-209`, `-250` | | About the same |
| Logging 4 entries at the cast for 32, and at most 12 later | Ten | 158 | 151 |
| A chain through each actor's told lines, in place of a search in each round | `recurring`, to day 200 | Over 76 | 40 |
| A share is looked up once for a second of a storm | Six, the check alone | 9.6 | 7.7 |
| A ticket is first held against its whole page | Four, the check alone | 4.8 | 3.6 |
| Beats in pages that have blocks go in one pass, or are shared out by stripe | `random-227` at full size, the leader's wait for each simulated month | About 6 s | 0.3 s |

## Wrong guesses

- **That a twentieth of a workload stands for it.** A site of 15 queries a second is overloaded by chance all the time. At full size `random-238` and `-247` need no play at all.
- **That the site in a ticket's stub would spare most checks beside a starved site.** `recurring` took 40 for 41.5, and five others the same. The commit "Try telling sites apart in a ticket's stub" has it, and the next takes it out.
- **That counting for twelve TTLs would beat six.** It took 98 for 95.
- **That beats cost the leader nothing.** A series with a period of a minute, told into a window of six days, was 17,000 additions on one thread. Only a run on 32 idle cores showed it, where six to ten of them worked.

## What is left

The profile is flat: the resolvers' own turns are half of the play, and nothing else is a tenth. An event costs about 300 to 500 ns, of which the rules and their draws need 50 to 60. So the floor is five to eight times lower, but only for a play that keeps nothing, and an exact one must be able to take each try back.

On 32 cores the workers compute for 45% to 70% of a play. The rest is the slowest worker (a fifth more than the mean), 1.5 ms for each exchange, and the leader. Giving actors their next turns while an answer travels could hide about a fifth of the wait, by estimate. [It did not](sparse-pages.md#what-did-not-help).

Some workloads are beyond any such gain. `random-237` has a TTL of five minutes, and plays a tenth of a day in a second. No `no-go` can come before its grace of three days has ended.

## Going back

A calm leaves the leader with blocks for twelve days. When a storm then narrowed the window to ten minutes, each changed series still went through all those blocks, for the whole storm. The leader now counts that work. Once it equals a pass through the blocks, it sets its rhythms aside and builds again only as far as the cue reaches. That replaced the separate pass for quick beats.

| Seconds on four cores, both builds at once | Adding up the answers | The whole wait |
|---|--:|--:|
| `random-237` at an eighth, to day 76 | 7.4 to 0.7 | 20.7 to 14.0 |
| Two generated incidents | 5.5 to 1.4, and 2.9 to 1.5 | 23.4 to 20.0, and 13.9 to 13.1 |
| `random-216` at half, to day 45 | 1.4 to 1.0 | 11.6 to 11.1 |
| `echoing-storm`, `starved-spill`, `recurring` | The same | The same |

The first version was wrong, as the plain scheduler showed. One beat of a series can be set aside and the other not, so a page that is watched only afterwards must wait until both are back.

## Memory

Without a cluster, three random workloads of 200,000 resolvers stopped at a budget of 400 MiB, before these changes and after. The leader shares the worker's guard there, and gave up before the worker could do without its runners. A troupe that was dismissed in the middle of a cue also stayed for 20 s. With both mended, two of the three ended within 300 MiB, and the third was still playing after 40 s.

## The waits afterwards

On 32 idle cores, in seconds, medians of three, at c79ef120 and then d6e7030d, on different machines: `halvard` 8.0 to 5.3, with 2% 24.7 to 18.0, `echoing-storm` 17.8 to 11.5, `starved-spill` 22.1 to 15.4, `nightly-storm` 21.0 to 15.3. They include [taking over](taking-over.md) and a new profile for the compiler. The earlier build took 7.1 and 16.9 for the first and the third on a machine like the later one, so a part of the gain is the machine's.

Of the 50 random workloads, 29 had their answer within 30 s at d6e7030d, and 28 at cc7690d9, by a count that missed one whose no-go may have been sealed. Three more were in their last lottery. So the leader's later changes moved no workload across that line, although `random-227` went from 25 s to 16.
