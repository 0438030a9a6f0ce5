# Towards a thousand machines

A thousand machines were refused, and 500 was the most on offer. On those, 494 workers give one machine's digests, also through faults. **All four targets for the wait are missed, by 1.9 to 4.5 times.** At 2 million resolvers, 494 workers are no quicker than 128, and by the medians up to 15% slower than the one pass on 128. At 20 million they take 9.6 s for 13.3.

[past-figures](past-figures.md#on-many-machines) has the figures. The build was eea6324f with the variants of d353de32, none of which was on for that table. The machines were held for 25 minutes, which cost 227 core-hours. Some of each one's memory was written once beforehand, since the first play on a new machine had doubled the leader's time.

## The question

[On 128 machines](play-on-machines.md) a worker computes for an eighth to a third of a play. In one process, `halvard` on 500 troupes sends 118 MB for the 64 of 128 troupes, and the leader works for 3.0 s in place of 1.9. So 1,000 workers may well be slower than 128.

**On about 1,000 machines, how many should a play seat, and which? What are the waits then, also after losing a tenth of them and the leader? Is any leader replaced without a fault, and are the digests one machine's?** A thousand processes on a few cores cannot tell, since they wait for each other's processors. Four machines first try the scripts, and show what holds up a single troupe.

## How many, and which

The variants took turns on the same processes. These are all their waits, in seconds.

| Troupes, and on which workers | `halvard` | `echoing-storm` | `starved-spill` | `twenty-million` |
|---|---|---|---|---|
| 494 | 5.0, 5.6 | 8.3 | 19.5 | 10.9 |
| 250, by lot | 4.1, 3.7, 4.6 | 8.9, 10.2 | | 9.9 |
| 125, by lot | 5.7, 4.2, 5.1 | 9.0, 10.7, 9.3 | 16.1, 18.1 | 11.7 |
| 250, the leader's own first | 5.4, 5.0 | 11.0 | 23.2 | 11.9 |
| 125, likewise | 4.0, 3.7, 6.5 | 7.4, 7.4 | 18.4, 20.2 | |
| 125, under as few relays as will do | | 9.4 | | |
| 125 by lot, and relays do not add up | | 9.6 | | |
| The 250 that sorted a list quickest at their start | | | 27.1 | 10.5 |
| 125, likewise | 4.8 | 8.2 | 22.3 | |
| 63, likewise | 4.6 | | | |

No variant is best for all, and most differ by less than two runs of one do. So the rule stays as it was guessed: by lot, and about 128 threads or one for each 16 shards. It sends the leader less than 494 troupes do, and leaves most workers to other runs.

## Where the time goes

Each column is the median run on 494 workers, in seconds.

| | `halvard` | `echoing-storm` | `starved-spill` | `twenty-million` |
|---|--:|--:|--:|--:|
| Exchanges | 79 | 183 | 395 | 81 |
| The mean troupe's work | 0.5 | 1.6 | 1.8 | 1.1 |
| Waiting for the slowest troupe | 0.8 | 2.8 | 3.7 | 3.1 |
| The network, and the relays' sums | 1.4 | 3.1 | 8.2 | 2.1 |
| The leader, between exchanges | 0.6 | 0.8 | 3.1 | 1.8 |
| Census, verdicts and seals | 0.8 | 0.8 | 1.2 | 1.5 |
| **The wait** | 4.1 | 9.1 | 18.0 | 9.6 |
| Target, on 1,000 | 1.7 | 4 | 4 | 5 |
| Roofline, on 494 | 0.7 | 1.5 | 2.8 | 2.1 |

The roofline is the mean worker's time in all rounds when everybody is seated, and two round trips of 2 ms for each exchange. More workers shorten the mean troupe's work, but that is only a tenth to a fifth of the wait.

- **The slowest troupe is often not running.** In `starved-spill` on 494 troupes, the slowest of each exchange took 5.2 s in all, but had its processor for 1.4. The mean troupe took 0.75 and had it for 0.70. On 125 troupes the slowest took 4.8 and had it for 3.0. Whether the tunnel or the host took the rest was not found out. So what more troupes save in work, they lose in chances that one is kept waiting.
- **The quickest exchange takes 8 to 17 ms**, for two hops each way. That alone is 3.4 of the 4 s that `starved-spill` is allowed.
- **The leader takes in 34 to 260 MB**, at about 200 MB a second, and corrects the shares while all troupes wait.

Reaching the targets needs fewer exchanges, coordinators that each own some of the sites, and a second troupe for each range so that the first answer counts. None was built.

Losing the leader and 49 workers added 0.9 to 4.2 s to the median in eleven runs. The twelfth, of `twenty-million`, added 6.9, which is over the 5 allowed. The script had restarted each frozen leader before its port was free, so that run had two coordinators and lost one.

No leader was replaced without a fault in 78 runs. In two of `twenty-million` a leader worked alone for 0.55 and 0.60 s, against a limit of 0.5. The second was that twelfth run. Otherwise it was 0.37 at most.

`nightly-5m` had sealed three of six phases after 60 s and 1,322 exchanges. Four cores end it at its budget in 173 s.

## What each change gained

| Change | Its own gain |
|---|---|
| Seat 125 of 494 workers, and cue only those | **None that is sure in the wait.** The troupes work for a third to a half less in all, and the leader gets 10 to 30% fewer bytes |
| Seat twice as many when the troupes' work is over half of the wait | It never applied on the machines. On 60 local workers that share four cores, growing from 20 took 40 to 44 s, and beginning with 60 took 32. So it was made rarer: at first it applied from a third of the wait |
| Cast at once after the loss of one coordinator among five or more | The successor began after 0.03 to 0.27 s. With four or fewer it still waits, for 1.0 to 1.3 |
| Send checkpoints only to the next three leaders | Not timed. With ten coordinators it is a third of the copies |
| Take out the rule that left the slowest tenth unseated | It had shown no gain, and nor does seating the quickest |

## Wrong guesses

- **That the slowest troupe is collecting garbage.** A troupe ends one to three collections within its cues, and the slowest of up to 400 exchanges ended ten at most.
- **That 494 troupes would add half to the leader's time**, as 500 did on one thread. On eight it was within the noise.
