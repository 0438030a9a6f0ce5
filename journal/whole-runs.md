# A sweep's runs, each whole on one worker

## The problem

At 2c2f673d, eight times the machines made a sweep 1.6 times as quick. A coordinator admitted four large runs whatever the cluster's size, the command kept eight in flight, and the coordinators did 17% of the work (54% for runs of 2,000 resolvers).

**Profile.** Of a coordinator's 5.8 core-seconds for each run of 500,000, about three fifths were the play, and a quarter the sum of the census. For small runs that sum was 85%, since it follows the plan's length and not the population.

**Roofline.** Runs are independent, so a sweep can take its work divided by the workers' speed. What is serial is a run's registration, claim and seal.

## Options

| Design | Why, or why not |
|---|---|
| The leader drives every run, on crews of one | Least code, but the census alone leaves the coordinators 4%, and its 20 MB travel. Not built. |
| A worker drives, and asks its coordinator for help with each task | Every result would travel twice. Not built. |
| **A worker drives under the leader's keys, and is recalled** (e1cd6116, 8fe0025d) | A recall is a change of leader, which already loses no work. |
| Recall all runs once an eighth of the workers are vacant (e1cd6116) | On 32 machines, the idle workers went to runs that were nearly done, and seven plays on slow machines waited 4 s for a crew. |
| **Recall those furthest behind, for two to four vacant workers each** (1f5c8f47) | With eight workers, of which one is ten times slower and three twice: 34.9 s for 41.7. Single runs at unlike loads, so this proves little. The ideal is 23. |

Whole runs [were tried before](sweeps.md), and lost their gain in idle cores. There was no recall then.

**Admission** is each coordinator's own, and the one with more room takes the other's turn. Sending runs through relays would have needed counts of free places that two leaders book at once.

**The command** is clocked by the claims. Submitting everything at once was rejected, since an interrupted sweep would leave a thousand runs behind. So was asking about each run, which would be 4,000 reads a second.

**Pioneers** (22ad5cfa). Six dates of `destroy` at 200,000, in one process, took 46.3 core-seconds for 56.5. Waiting for a pioneer on every new branch of a grid would idle a large cluster, so a sweep waits only once.

**Hedging** (a14b233a). On 32 machines a round of 0.4 s waited 0.6 s more for nine shards. In the pool's model, a round with one crawling worker of 32 takes at most 16 ticks for 24. The first draft also hedged while results kept coming, which `TestNobodyIsRacedWhileResultsKeepComing` caught. It has not been timed on machines.

## Figures

[On machines](scheduler-on-machines.md), before the last two changes, 32 workers against four:

| Sweep | Runs on 32, and on 4 | Times as quick | Target |
|---|---|--:|--:|
| `halvard` | 32, 8 | **4.55** | 6 |
| `halvard` | 96, 8 | 6.57 | 6 |
| With ample capacity | 64, 16 | 6.02 | 6 |

With one run for each worker, the quickest took 8.4 s and the slowest machines' 22.

On a quiet machine, in three turns with 2c2f673d, at a2bbb7b7. Each line had eight hardware threads, but other lines ran beside it. `halvard` is at an eighth. Waits are in seconds, and include everybody's work on the engine.

| | 2c2f673d | This |
|---|---|---|
| `sweep_ceiling.py`: a rehearsal beside the sweep, in calm waits | 1.9, 1.7, 1.5 | 0.9, 1.0, 1.0 |
| Its sweep and rehearsal | 55.4, 44.6, 39.8 | 24.4, 21.5, 20.3 |
| The coordinators' share of those | 19 to 20% | **5.6 to 5.9%** |
| Its first rehearsal | 8.2, 6.5, 6.4 | **8.4, 7.5, 7.1** |
| Six seeds, on eight workers | 31.2, 24.8, 22.5 | 27.5, 17.8, 16.5 |
| Six seeds, in one process | 24.8, 20.5, 18.9 | 20.4, 17.8, 16.8 |
| 200 seeds of 2,000 resolvers, on eight workers | Unfinished, 76.7, 66.0 | 69.8, 52.6, 56.7 |
| The same in one process | 76.9, 63.1, 54.9 | 76.5, 60.3, **61.5** |
| Eight seeds of 500,000 with ample UDP, in one process | Unfinished twice, 32.6 | Unfinished, 31.2, **37.9** |

"Unfinished" means that the turn's two minutes ran out. The script was meant to lift every capacity for the last three lines, and left TCP's. With both lifted, on the busy machine, one process took 27.1 core-seconds for 26.7 (100 seeds of 2,000), and 20.6 for 19.1 (four of 500,000). So calm sweeps in one process gain no processor time, though they waited a fifth less.

**The coordinators' share** is 1.4 to 1.8% in a sweep of eight seeds of 200,000 to 300,000, which meets the 2%. It is 3.3% with slow workers, whose runs are recalled, and 8.5% for runs of 2,000 resolvers, at 27 ms each. `sweep_ceiling.py` counts a foreground run and a pioneer among nine.

**A thousand workers.** Stand-ins of one thread, in four processes, slept for 20 s and answered with `halvard`'s real reports. 1,000 seeds took 33.4 s at a load of 109, and each worker had one. The last run was claimed after 9 s. Each cost the coordinators 46 ms, the replicas 58 and the command 8. One real thread took 74 s for a run under 2,200 MiB.

**Outside all rounds,** a single `halvard` now spends 0.38 s on its leader, of which 0.23 is the sum of a census, and 0.15 s in the command and the journal. The rest of the former 1.9 s went when the checks became tasks.

## Wrong guesses

- **That moving the play off the coordinators would be enough** for 2%.
- **That a run needs 1.5 KB a resolver.** That left a machine of 4 GiB within 5% of having no whole run. `halvard` takes 54 core-seconds with room, 65 under 2,600 MiB and 71 under 2,200.
