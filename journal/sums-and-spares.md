# Sums and spares: an exchange among hundreds of small workers

## The problem

[On 491 workers of one core](where-the-time-goes.md), one machine took in an answer for each troupe and exchange, and each of about 75 exchanges waited for whichever machine was stalling. [Another conductor](who-conducts.md) is a change of its own.

The cues were not the trouble: all of `halvard`'s are 50 KB together, and its answers 40 MB. A plain fan-out on those machines hears the last of 64 workers after 5.5 ms, so the network's floor is 0.4 s for a play. A troupe of a 64th computes for 0.25 s in its cast and 0.5 s in all later exchanges.

Figures marked *machines* are from two clusters of 96 workers of one core and two coordinators of eight. Those differ by a third, so only one row's figures compare. The others are from one quiet machine of 32 cores, with `halvard` at scale 0.4 and workers of one thread. Equal seeds gave equal digests throughout.

## Sums

The conductor makes one call. Its coordinator divides the seats by its routes, so nothing has to be told where a worker is. Each coordinator cues its own, and sends *parcels* back while the call lasts.

- **A sum leaves once four fifths have answered,** so it is made and decoded while the exchange waits for the rest anyway. One answer for the whole call would have put it on the critical path, and have hidden a frozen worker from the conductor.
- **A gatherer keeps nothing.** If it is lost, another asks the same seats, and may add up others of them together.
- **The conductor takes a sum only if all of its seats are awaited,** and otherwise asks those again. Vacating a seat voids its sum. That one rule covers late, repeated and lost seats.

| Machines | No sums | At the other coordinator | At both, which is kept |
|---|--:|--:|--:|
| `halvard`: megabytes to the conductor | 43 | 37 to 41 | 20 to 21 |
| Its seconds between exchanges | 0.47, 0.88, 0.47 | 0.47, 0.80, 0.44 | 0.33, 0.48, 0.27 |
| The play | 2.26, 2.91, 2.41 | 2.70, 3.19, 2.24 | 2.34, 2.84, 2.17 |
| `twenty-million`, once each: megabytes | 249 | 186 | 82 |
| Between exchanges | 1.91 | 1.62 | 0.78 |
| The play | 13.7 | 12.1 | 11.1 |

The middle column is 076ffc63. With two coordinators, sums gain `halvard` nothing that can be seen. What they are for is five or ten, which these clusters could not show. A crew of over 32 workers now spreads over the coordinators, which was not timed by itself.

## Spares

An answer is a change to what a troupe has told, so two copies can take turns only if they give the same bytes. Each cue carries a hash of the answers that were taken, and a copy whose own differ refuses it. To the copy that answers, all is then as if it had been the only one. So a difference costs a spare, and never a right answer. That takes checking [the cues that begin afresh too](bugs/spare-came-back-with-a-wrong-past.md).

Equal bytes take one thread, the same room, and an automaton that no other troupe has taught. A new one costs no time that could be measured: 0.67 and 0.69 s for a 55th of `halvard`, against 0.67 and 0.73 after a share of the censuses. No copies differed on the machines.

The simpler design is 1ac9feaf, which only moves troupes. These are the play's seconds. In *stalls*, four of 24 workers are stopped for 20 to 150 ms about twice a second.

| | 12 troupes | 12, and 12 spares | 24 troupes |
|---|--:|--:|--:|
| Calm | 2.6 to 3.0 | 3.0 to 3.2 | 2.4 |
| Stalls | 2.8 to 3.6 | 2.8 to 3.0 | 3.3 to 4.2 |

A killed worker added nothing with spares, and no troupe was cast again. Without them it added about 0.3 s. Those runs had a busy host, so only two of each could be compared.

| Machines | 44 troupes | 44, and 44 spares |
|---|--:|--:|
| The first cluster | 3.00, 2.90, 2.64, 2.39, 3.01 | 2.56, 2.95, 2.28, 2.62, 3.31 |
| The second | 3.37, 2.83, 2.91, 3.38, 3.18 | 3.49, 2.79, 3.09, 2.88, 3.03 |

**On calm machines spares gain 2%, which is within the noise.** They are kept because stalls and losses then cost nothing, and because the chance that some troupe stalls grows with the crew. The price is 300 lines, and twice the play's processor time on workers that were idle. Where workers share cores without knowing it, as on the one machine, a calm play takes 13% longer. A wider crew is better in calm, so spares get only the workers that the crew leaves.

## Using the waits

| Change | Before | After |
|---|--:|--:|
| A far troupe gets ahead between cues, always equally far: a troupe's seconds within exchanges, of 64 | 0.48 | 0.37 |
| The play, on one machine | 2.7 to 3.4 | 2.6 to 3.0 |
| Exchanges, on machines | 77 to 84 | 72 to 80 |

The conductor also adds up the answers that come early, while it waits for the last. Its own gain is not established: the one timing with and without it had a busy host. On the later cluster `twenty-million` spent 0.50 s between exchanges, for 0.78 on the earlier, but the conductor had also been made quicker.

## Not kept, and not built

| Option | Why not |
|---|---|
| `GOGC=400` on the workers | Each troupe meets one or two collections of 10 to 30 ms, in different exchanges. Yet the play took 2.8 to 3.6 s, against 2.8 to 3.4. |
| Copies that may differ, with the gatherer keeping the difference | It would decode both, and one copy's findings do not say how far the other has checked. |
| A spare that joins later | It would have to follow every earlier cue, which costs eight times a catching up. |
| Taking a lost troupe's load out alone | A sum cannot be taken apart, so each gatherer would have to keep what each troupe has told. A spare avoids the whole recast. |
| Casting during the censuses | The cast begins at a second that only the closer census gives. |

## What stands in the way

With 44 spares, a play of 2.9 s was 0.8 for the cast, 1.2 until the middle troupe of the later exchanges, 0.5 from there to the last, and 0.4 on the conductor. The middle troupe is now mostly computing, so what is left is less work, or more troupes. Spares do little for the cast, in which the same enrolling took from 25 to 200 ms. The first touch of memory is the likely cause, but was not measured. A population that hires every worker, such as `twenty-million` on 500, gets no spares. Half the crew with spares was not tried for it.

## Wrong guesses

- **That a sum is wasted in the conductor's own process.** It is made beside the wait, while adding up came after it.
- **That the tail was all stalls.** On these two clusters most of it was uneven work and uneven processors.
- **That room beyond the ample changes no bytes.** How far an actor may run ahead follows it smoothly. A seat whose predecessor had not yet been dismissed got a quarter, and up to 11 of 16 spares were lost. The seat now fixes the room.
