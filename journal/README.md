# Design journal

One file for each key decision: the problem, the options with their figures, the choice, and the wrong guesses.
A figure is that of its day. [The manual](../docs) describes the product as it is.

| The model | Decides |
|---|---|
| [overload](overload.md) | One rule for the root's capacity, and how far it agrees with playing every query |
| [skipping](skipping.md) | How the rules are kept apart from skipping time, and what that costs |
| [timeline](timeline.md) | How responses are sized without keys |
| [dated-evidence](dated-evidence.md) | What evidence says about the time before it was taken |
| [choosing-upstreams](choosing-upstreams.md) | Which upstream a forwarder ends up with |
| [failing-share](failing-share.md) | How the failing share of every minute is counted and judged |

| The first engine, since replaced | Decides |
|---|---|
| [timers](timers.md) | How a resolver's quiet stretches are stepped over |
| [forwarders](forwarders.md) | How fetches that follow a cache's expiries are stepped over |
| [overload-proof](overload-proof.md) | How most of a plan is shown to be free of overload |
| [overload-settlement](overload-settlement.md) | How the overloaded seconds are settled |
| [background-load](background-load.md) | How steady retries and floods are counted |
| [speed](speed.md) | Where the time of a rehearsal goes |
| [amending](amending.md) | Whether a moved date starts from a checkpoint |
| [restarts](restarts.md) | How frequent restarts are skipped, and measured in one pass |
| [past-figures](past-figures.md) | Nothing: the first release's timings, simulations and lab runs |

| Inputs and answers | Decides |
|---|---|
| [inventories](inventories.md) | How two million rows are read, stored and drawn |
| [guarding-files](guarding-files.md) | What is refused because it would be lost or misread |
| [reading-configurations](reading-configurations.md) | How six programs' configurations are read |
| [key-tag-signals](key-tag-signals.md) | What a key-tag signal is taken to prove |
| [signals-beside-the-forecast](signals-beside-the-forecast.md) | How a gap is told from chance |
| [comparing-runs](comparing-runs.md) | How `diff` pairs resolvers without holding them |
| [earliest-date](earliest-date.md) | How to search dates when later is not always safer |
| [remedy](remedy.md) | How `remedy` finds the least that will do |
| [sensitivity](sensitivity.md) | How many assumptions are varied quickly |

| The replicated journal | Decides |
|---|---|
| [start-up-rule](start-up-rule.md) | How a saved step survives a replica with an old or empty disk |
| [checkpoints](checkpoints.md) | How the log is bounded, and damage noticed |
| [steps-saved-by-the-ledger](steps-saved-by-the-ledger.md) | Who saves a rehearsal's steps |
| [waiting-at-the-gate](waiting-at-the-gate.md) | Whether `step` waits for a missing report |
| [retrying-writes](retrying-writes.md) | How a client gets past a frozen replica without saving twice |
| [final-refusals](final-refusals.md) | How a refusal holds for every earlier copy |
| [deleting-runs](deleting-runs.md) | How a run that shares its data is deleted |
| [audit-signature](audit-signature.md) | How the audit record is signed |
| [revocation](revocation.md) | How a member is shut out |
| [mixed-releases](mixed-releases.md) | How replicas of two releases work together |

| The cluster | Decides |
|---|---|
| [embedded-mode](embedded-mode.md) | How a command runs without a cluster |
| [coordinator-tier](coordinator-tier.md) | Whether there is one coordinator or a tier |
| [cost-of-a-fault](cost-of-a-fault.md) | How little a lost worker or coordinator can cost |
| [results-on-the-workers](results-on-the-workers.md) | How finished work outlives a coordinator |
| [abandoned-runs](abandoned-runs.md) | What becomes of runs that nobody awaits, or that do not fit |
| [sweeps](sweeps.md) | How a sweep's rehearsals share the workers |
| [crowded-workers](crowded-workers.md) | How a thousand workers share one machine |
| [fault-simulation](fault-simulation.md) | How faults are simulated so that a seed replays them |
| [fault-test](fault-test.md) | How real processes are broken, and their answers checked from outside |
| [real-machines](real-machines.md) | What holds on 200 and 1,000 machines, and what is slower there |

| Real programs | Decides |
|---|---|
| [lab-clock](lab-clock.md) | How real resolvers live through months in a second |
| [lab-rules](lab-rules.md) | Which rules the model learned from real resolvers |
| [lab-paths](lab-paths.md) | How the lab tries several upstreams, stale sites and signers' faults |
| [storm-replay](storm-replay.md) | How a server's limit is told from the load generator's |
