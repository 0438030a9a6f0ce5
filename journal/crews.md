# Crews: a play that no slow or lost machine holds up

## The problem

At 2c2f673d the leading coordinator conducted each play, and every exchange waited for every troupe. One of eight workers that ran a tenth of the time made a rehearsal 3.5 to 5 times as long. With a worker replaced every 2 s, `halvard` did not finish. A lost leader took its play with it, and a restart of all nodes lost the checkpoints too. On 32 machines the mean troupe worked for 0.8 s of a play, and the wait for the slowest was 3.6.

## The design

- **A worker conducts.** The leader hires it and a crew, and asks for a report ten times a second. That one call is the lease, the progress, the checkpoint and the way to send further workers. The play belongs to no link, so the next leader finds it by its key.
- **Calls pass through the coordinators**, unread. A round trip is then two or three of the network's, where direct links would make it one. They would save about 0.25 s in `halvard`'s 88 exchanges, but workers listen on no port, so the detour would have had to stay as a fallback. A cue crosses each link once.
- **An answer is kept with its seat**, and the seats tile the positions. So there is no roll to call, and a late answer has nowhere to go.
- **Speeds come from the rounds** that precede a play. Troupes are sized by them, the quickest worker conducts, and one under 0.4 of the usual speed is not hired.
- **One rule moves troupes:** once the waiting that a move would have saved exceeds its cost. Catching up is cheap, since a troupe that knows the final shares plays nothing twice: 1.5 s in a play of 7.4 on eight threads, early or late.

## The roofline

Without one of eight workers, all takes 8/7 = 1.14 times as long. Under churn each loss costs at least an eighth of a catching up on seven workers, and a cue that begins afresh, which is about 0.3 s in every 2. A conductor's loss, one in eight, costs a whole one. That is about 1.4 in all.

After a restart [the replicas listen for 2.5 s](bugs/quick-restart-let-founders-fork.md) before they elect, and then everybody catches up. So that row's floor is 1.12 + 2.5 s / the calm wait: 1.33 at 12 s, and more as the play gets quicker. The listening guards the journal, and was left alone.

## Moving troupes, or a spare crew

Both were built: 0ba0077c gives each play to two crews of half the width and takes the first answer, and 3713eafc takes that out. These are core-seconds of a quarter of `halvard` on eight workers, since the machine was too busy for waits to tell.

| | Calm | One worker 10 times slower | Churn |
|---|--:|--:|--:|
| Moving troupes | 43, 51 | 46 | 74 |
| A spare crew | 62, 66, 64, 81 | 45, 46 | 70, 75 |

The spare costs every calm run about half as much again, and on a small cluster half of its width. It helps only while one crew has no slow machine, which on 32 shared machines was rare. A timing of both on a quiet machine failed, since the spare's runs outlasted the 120 s that those without it just met. It was not repeated.

A spare *troupe* for each range was [built only later](sums-and-spares.md). Its answers are changes to what it has told before, so it would have to give the same bytes as the first throughout, which a chain of hashes could check. It would double the 50 MB that the conductor takes in, to save perhaps half of the 0.8 to 1.9 s that the slowest troupes cost on 32 machines.

What is kept of the idea is *reserves*: idle workers that the conductor knows of, and that take a shed troupe at once.

## Results

Three passes at 3713eafc on a quiet machine, each cluster on ten processors, as ratios to a calm wait of 11.5 to 14.5 s:

| Fault | 2c2f673d | Now | Target |
|---|--:|--:|--:|
| One worker 10 times slower, 1 million | 3.5 to 5.0 | 1.1, 1.2, 1.1 | 1.5 |
| One twice as slow | | 1.2, 1.1, 1.1 | |
| The leader is killed | 1.3 to 1.7 | 1.1, 0.9, 1.0 | |
| Every node restarts | 1.6 to 1.9 | 1.6, 1.5, 1.5 | 1.3 |
| A worker is replaced every 2 s, 2 million | Unfinished | 5.2, 5.5, 4.2 | 2.5 |

Churn was that bad for two reasons that were found afterwards. A worker that was catching up was taken for slow and shed in its turn, which doubled most recoveries. And a catching up that outlasts the gap between losses hardly ends. With the first mended, and the troupes quicker, four single passes on a busy machine gave 1.9, 2.3, 2.6 and 1.7. Each loss still costs 0.6 to 1.3 s, half of it because all troupes tell their load afresh. Keeping what each has told, to take a lost one's out alone, would save that.

### Timed again

With [a quicker conductor](conductors-time.md) and [a mend for churn](bugs/churn-had-everybody-cast-again.md), in turns with 2c2f673d on a quiet machine. Three clusters ran at once, on ten processors each.

| | 2c2f673d | c5f99fdc | c2ec18d8, with the mend | Target |
|---|--:|--:|--:|--:|
| Calm, 2 million, seconds | 17.7 to 22.5 | | 16.9 to 18.5 | No slower |
| A worker is replaced every 2 s, 2 million | | 1.5, 2.7, unfinished at about 3 | 1.3, 1.4, 1.9, 2.0, 2.1, 2.2 | 2.5 |
| Every node restarts, 2 million | | | 1.4, 1.4, 1.4 | 1.3 |
| The same, 1 million | | 1.5, 1.5 | | 1.3 |
| One worker 10 times slower, 1 million | | 1.1, 1.1 | | 1.5 |
| The leader is killed; a worker is | | 1.1, 1.1; 1.1, 1.2 | | |

The restart is at its floor. Only troupes that catch up while the replicas listen could beat that, but no coordinator takes a worker's link before it has reached the journal.

A lost troupe costs 0.5 to 0.8 s. The others' telling their load afresh is only about a quarter of that, so it stayed. What makes churn uneven is how often it strikes the conductor, at 2 to 3 s each. With a loss every 1.2 s on a crowded machine, one run took 35 s before the mend, and three were given up at about 60 s, two of them after it.

The spare crew's waits were compared too, at a quarter of the size. They differ by less than two passes of one do, so the design with less code stays.

| Seconds | Calm | One worker 10 times slower | One freezes for 1.5 s in every 3 | Churn |
|---|--:|--:|--:|--:|
| A spare crew, 0ba0077c | 8.9 to 12.8 | 11.0, 12.6, 10.5 | 10.6, 11.6, 10.0 | 12.9, 11.2, 10.4 |
| Moving troupes, 3713eafc | 9.3 to 10.2 | 11.9, 11.3, 10.8 | 11.5, 9.8, 10.2 | 11.9, 10.7, 10.6 |

On noisy machines a calm play shed up to six workers, each for one stall, and a move took 0.15 to 1.9 s. A move is now taken to cost 0.2 s at least, and no less than the last one did. That was tested only on a test's clock.

## What else was tried

| Change | Its own effect |
|---|---|
| Windows four times as wide at most | 73 exchanges for 91, but 7% more points and 4% more work. That is even at 5 ms an exchange, so it was dropped |
| Four times the allowance for far troupes | 93 exchanges for 91, and 9% more points. Dropped |
| Settling small exchanges on the conductor | Kept from the leader's rule, as it was |
| Cueing a lone troupe without a goroutine | The crew's code is 1% of a small `recurring` with it |
| Telling the play every 30 times what that costs | 8% of a small `recurring`, since the leader decodes and stores it too. It is now every 80 times, and at most five times a second |
| Shedding from 1.5 times the median, plus two round trips | Never shed a worker that was twice as slow. It is now 1.2 times what the others would take without it, plus 5 ms |

## Wrong guesses

- **That a short census tells nothing of speeds.** Leaving out ranges under 30 ms left only the slow workers, which then seemed usual. On 32 machines the two slowest troupes of a play were on such workers, and one of them conducted another. Now every range counts, and a short round counts less.
- **That the nearest workers are worth a fifth.** One hop is 2 ms of an exchange's 25. It is now a tenth.
- **That a shed troupe is best spread over the crew.** Four workers then had a quarter more for the rest of the play, too little to move again, while sixteen stood idle.
- **That a successor hears of a conductor in time.** It looked before the lost leader's workers had come over, and began the play again. It now waits for them.

## Open

- A slow conductor resigns only if its own troupe has shown it slow. In a crew of more than ten it has none.
- A new conductor casts every troupe again, since troupes cannot go back to the last checkpoint.
- An inventory's troupes hold whole shards, so a storm in a few of them looks like a slow worker. The cure is the same, but the worker's speed is marked down unfairly.
