# Design journal

One file for each key decision: the problem, the options with their figures, the choice, and the wrong guesses.
A figure is that of its day. [The manual](../docs) describes the product as it is. [Bugs](bugs/README.md) have a file each too, and [the notes of earlier releases](earlier-releases.md) are kept here.

Read these ten first:

1. [exact-overload](exact-overload.md): why every query is simulated.
2. [skipping](skipping.md): how two years pass in seconds without changing a rule.
3. [troupes](troupes.md): how many workers share one overload.
4. [where-the-time-goes](where-the-time-goes.md): the main job at full size, beside its limit.
5. [luck-without-a-list](luck-without-a-list.md): why a `go` needs replays.
6. [foresight](foresight.md): how a phase is kept from its future.
7. [forecasts-keep-their-veto](forecasts-keep-their-veto.md): why later evidence clears no earlier time.
8. [routine-amendments](routine-amendments.md): which changes of a real rollover need a reason.
9. [one-margin](one-margin.md): what the gate weighs everything against.
10. [fault-test](fault-test.md): how the promises are checked on real processes.

| The model | Decides |
|---|---|
| [exact-overload](exact-overload.md) | Why every query is played, and how the lottery is made fit for that |
| [troupes](troupes.md) | How the play is shared between a leader and its workers |
| [plays-as-tasks](plays-as-tasks.md) | How lotteries run side by side, and are reused after an amendment |
| [trails](trails.md) | How a play follows an earlier one after a moved date |
| [cost-of-a-try](cost-of-a-try.md) | What a played try costs, and why there is no tape |
| [wait-of-the-play](wait-of-the-play.md) | Where a play's wait goes, and how little memory it can do with |
| [threads-follow-work](threads-follow-work.md) | Why small plays cost as much as large ones, and fewer exchanges for far troupes |
| [one-pass](one-pass.md) | How often a resolver's quiet life is simulated |
| [quiet-life](quiet-life.md) | What a whole resolver costs |
| [instructions-of-a-life](instructions-of-a-life.md) | Why a resolver's life did not get twice as cheap |
| [overload-in-the-past](overload-in-the-past.md) | Why a site that was short before the start is slow to play |
| [runners](runners.md) | What an overloaded try costs, and why memory is most of that |
| [sparse-pages](sparse-pages.md) | Why small populations were slow, why idle workers stay idle, and the roofline on 32 cores |
| [beats](beats.md) | What a troupe keeps and tells of its tries, and why most were told in vain |
| [taking-over](taking-over.md) | How a whole resolver is made again from its runner, and what that spared the play |
| [needless-lotteries](needless-lotteries.md) | When a further lottery or a round of verdicts is worth its cost |
| [census](census.md) | How a sample tells what a site needs, and when to play |
| [skipping](skipping.md) | How the rules are kept apart from skipping time, and what that costs |
| [automaton](automaton.md) | How resolvers share an automaton that is learned from the rules |
| [lulls](lulls.md) | How a resolver coasts while its timers make no difference |
| [coasting](coasting.md) | How most resolvers come to play no event at all |
| [dear-kinds](dear-kinds.md) | Which kinds of resolver cost the most in random workloads, and what made them cheaper |
| [slow-tail](slow-tail.md) | What made the slowest random workloads cheaper, and why the median stays where it is |
| [origin](origin.md) | How the time before the start is simulated, and how far back |
| [signature-ends](signature-ends.md) | What is done for resolvers that meet a signature's end in each signing cycle |
| [hurry](hurry.md) | How those resolvers coast, and what each workload costs with ample capacity |
| [around-the-resolver](around-the-resolver.md) | How drawing, tallies, the check of the load and reading an inventory were made cheaper |
| [timeline](timeline.md) | How responses are sized without keys |
| [root-transport](root-transport.md) | How the root truncates, and what each program does after a timeout |
| [open-connections](open-connections.md) | How a limit on connections fits a lottery without a memory |
| [dated-evidence](dated-evidence.md) | What evidence says about the time before it was taken |
| [choosing-upstreams](choosing-upstreams.md) | Which upstream a forwarder ends up with |
| [worst-server](worst-server.md) | What becomes of a resolver that may ask any of several servers |
| [one-rule-for-caches](one-rule-for-caches.md) | What a cache might return, and what a failure or a doubt is charged to |
| [stolen-keys](stolen-keys.md) | When trust in a stolen key is held to a limit, and who may have it |
| [failing-share](failing-share.md) | How the failing share of every minute is counted and judged |
| [untimed-fetches](untimed-fetches.md) | What becomes of a timer that the model lacks |
| [bounded-gaps](bounded-gaps.md) | How a change between two dates is bounded |
| [foresight](foresight.md) | How a phase is kept from its future |
| [luck-without-a-list](luck-without-a-list.md) | Why a `go` needs replays |

| Inputs and answers | Decides |
|---|---|
| [inventories](inventories.md) | How two million rows are read, stored and drawn |
| [chunks-by-id](chunks-by-id.md) | How one more row is stored without storing the rest again |
| [evidence-as-facts](evidence-as-facts.md) | Why an update only adds dated facts, and how those are stored |
| [forecasts-keep-their-veto](forecasts-keep-their-veto.md) | Why later evidence clears no earlier time |
| [checking-the-evidence](checking-the-evidence.md) | What random histories and real resolvers show of the rules of evidence |
| [amending](amending.md) | Whether a moved date starts from a checkpoint |
| [previewing-amendments](previewing-amendments.md) | How an amendment is shown before it is saved |
| [sites-that-arrive](sites-that-arrive.md) | How a site arrives or changes in mid-rollover |
| [cost-of-an-update](cost-of-an-update.md) | How an update comes to cost what it changes |
| [inventories-on-small-machines](inventories-on-small-machines.md) | Where an inventory's time goes in a cluster, and when an update is revised |
| [guarding-files](guarding-files.md) | What is refused because it would be lost or misread |
| [access-rules](access-rules.md) | How the importer tells whom a cache admits |
| [reading-configurations](reading-configurations.md) | How six programs' configurations are read |
| [missing-evidence](missing-evidence.md) | What the importer makes of evidence that is missing |
| [key-tag-signals](key-tag-signals.md) | What a key-tag signal is taken to prove |
| [senders-of-a-prefix](senders-of-a-prefix.md) | Why a prefix's facts name the address that sent them |
| [reading-traffic](reading-traffic.md) | How captures are read quickly, and fleets found in them |
| [watching](watching.md) | What counts as a departure of the real root, and as a jump |
| [one-rule-for-jumps](one-rule-for-jumps.md) | How a saved jump is carried on, and what ends it |
| [signals-beside-the-forecast](signals-beside-the-forecast.md) | How a gap is told from chance |
| [every-command](every-command.md) | What each command, route and page costs, and where the gaps were |
| [ranking-owners](ranking-owners.md) | What Owners and Compare cost where nearly all of an inventory fails |
| [what-is-still-open](what-is-still-open.md) | When a step or an owner is overdue |
| [draws](draws.md) | How a sweep draws guesses that are wrong together |
| [operators-features-together](operators-features-together.md) | What held when the operators' four features were checked together |
| [comparing-runs](comparing-runs.md) | How `diff` pairs resolvers without holding them |
| [earliest-date](earliest-date.md) | How to search dates when later is not always safer |
| [remedy](remedy.md) | How `remedy` finds the least that will do |
| [dated-mends](dated-mends.md) | How a mend gets a date, so that a remedy holds as it is asked |
| [sensitivity](sensitivity.md) | How many assumptions are varied quickly |
| [play-budget](play-budget.md) | Which runs are played to the end, and how a run says so |
| [failing-anyway](failing-anyway.md) | Which failures are sure once the play has ended |
| [one-answer](one-answer.md) | How the command, HTTP, the console and the record choose one seed, day and ranking |
| [console-writes](console-writes.md) | How the console tries changes |
| [size](size.md) | How the least capacity is found, and how little of the overload a search plays |
| [needless-work](needless-work.md) | Which work a search, a sweep or a back-out need not do |
| [stated-column](stated-column.md) | How an importer's row tells what the user stated |
| [whole-population-keeps-facts](whole-population-keeps-facts.md) | What a whole new population keeps |
| [origins-as-data](origins-as-data.md) | Where a sweep's settings and a trial's origin are kept |

| The replicated journal | Decides |
|---|---|
| [start-up-rule](start-up-rule.md) | How a saved step survives a replica with an old or empty disk |
| [distant-replicas](distant-replicas.md) | How the journal spans continents, and outlasts slow disks |
| [restarts-and-elections](restarts-and-elections.md) | Why a follower's restart costs no election |
| [schedules-at-a-distance](schedules-at-a-distance.md) | How the fault tests run at a distance, and every such run |
| [aiming-at-a-distant-step](aiming-at-a-distant-step.md) | How the distant fault tests came to catch a lost write, and which planted double counts a play's roles catch |
| [trying-restarts](trying-restarts.md) | What broke in the changes to restarts, and what held |
| [checking-the-distant-journal](checking-the-distant-journal.md) | What a second look at the distant journal and its tests found |
| [a-crowd-costs-the-journal-little](a-crowd-costs-the-journal-little.md) | What a crowd of workers costs the journal |
| [changing-members](changing-members.md) | How replicas and the authority are replaced, and a lost majority goes on |
| [second-person](second-person.md) | How approvals and the planner's role are enforced |
| [checkpoints](checkpoints.md) | How the log is bounded, and damage noticed |
| [steps-saved-by-the-ledger](steps-saved-by-the-ledger.md) | Who saves a rehearsal's steps |
| [waiting-at-the-gate](waiting-at-the-gate.md) | Whether `step` waits for a missing report |
| [gate-by-outcomes](gate-by-outcomes.md) | Which amendments make the gate ask for a reason |
| [routine-amendments](routine-amendments.md) | Why an amendment is routine, or needs a reason |
| [one-margin](one-margin.md) | What the gate weighs everything against |
| [only-evidence-lifts-a-lag](only-evidence-lifts-a-lag.md) | What lifts a saved lag or jump |
| [looks-as-turns](looks-as-turns.md) | How a resolver with two years of observations stays cheap to load and replay |
| [long-record](long-record.md) | What keeps a long record cheap to judge, read and hand over |
| [several-seeds](several-seeds.md) | How a real rollover is held to several seeds |
| [retrying-writes](retrying-writes.md) | How a client gets past a frozen replica without saving twice |
| [final-refusals](final-refusals.md) | How a refusal holds for every earlier copy |
| [one-outcome](one-outcome.md) | Why only the ledger may say that nothing was saved |
| [deleting-runs](deleting-runs.md) | How a run that shares its data is deleted |
| [audit-signature](audit-signature.md) | How the audit record is signed |
| [revocation](revocation.md) | How a member is shut out |
| [mixed-releases](mixed-releases.md) | How replicas of two releases work together |

| The cluster | Decides |
|---|---|
| [embedded-mode](embedded-mode.md) | How a command runs without a cluster |
| [coordinator-tier](coordinator-tier.md) | Whether there is one coordinator or a tier |
| [rounds-on-small-machines](rounds-on-small-machines.md) | How the censuses and the verdicts are kept short on hundreds of workers |
| [cost-of-a-fault](cost-of-a-fault.md) | How little a lost worker or coordinator can cost |
| [results-on-the-workers](results-on-the-workers.md) | How finished work outlives a coordinator |
| [abandoned-runs](abandoned-runs.md) | What becomes of runs that nobody awaits, or that do not fit |
| [confinement](confinement.md) | How every command and route is held to the budget |
| [memory-budget](memory-budget.md) | How caches and runs share a node's memory |
| [fitting-somewhere](fitting-somewhere.md) | What a play's memory is reckoned to be, and when a run stops for it |
| [sweeps](sweeps.md) | How a sweep's rehearsals share the workers |
| [crowded-workers](crowded-workers.md) | How a thousand workers share one machine |
| [fault-simulation](fault-simulation.md) | How faults are simulated so that a seed replays them |
| [fault-test](fault-test.md) | How real processes are broken, and their answers checked from outside |
| [promises](promises.md) | Which history checks each promise of model 5, and which promises have none |
| [checks-of-model-6](checks-of-model-6.md) | The large runs that checked model 6 |
| [reuse-of-model-6](reuse-of-model-6.md) | How far the reuse of reports was checked |
| [cost-of-model-6](cost-of-model-6.md) | What the fixes since d9cac0c3 cost in time |
| [checks-of-model-8](checks-of-model-8.md) | The large runs that checked model 8, and their exceptions |
| [checks-of-model-7](checks-of-model-7.md) | The large runs that checked model 7, and what its fixes cost |
| [open-leads](open-leads.md) | What is suspected or weak in model 7, and has no test yet |
| [cold-start-during-a-removal](cold-start-during-a-removal.md) | Why the others must wait for a replica whose removal was cut short |
| [promises-of-model-6](promises-of-model-6.md) | Which of the 139 promises a recorded history has checked, and which none has |
| [bent-tests](bent-tests.md) | Which tests had been bent, and what became of each |
| [flakes-on-a-crowded-machine](flakes-on-a-crowded-machine.md) | Why three tests failed once under load |
| [checking-the-changed-tests](checking-the-changed-tests.md) | Which changes to tests were loosenings |
| [ci-stages](ci-stages.md) | How CI keeps its timed tests from starving |
| [play-on-machines](play-on-machines.md) | What holds up the exact play on 128 machines, and what helped |
| [crews](crews.md) | How a play outlasts slow and lost machines |
| [small-machines](small-machines.md) | The speed targets for workers of one core: what was met, where the time goes now, and what stands in the way |
| [a-thousand-workers-under-faults](a-thousand-workers-under-faults.md) | Whether 1,000 workers give the calm reports under faults |
| [cost-of-the-limits-and-views](cost-of-the-limits-and-views.md) | What the fixes of limits, views and chance cost a rehearsal |
| [who-conducts](who-conducts.md) | Why a coordinator conducts, and which workers a play hires |
| [sums-and-spares](sums-and-spares.md) | What sums at the coordinators and spare troupes gain on small workers |
| [conductors-time](conductors-time.md) | Where a conductor's own time goes, and what shortened it |
| [whole-runs](whole-runs.md) | How a sweep fills a cluster |
| [scheduler-on-machines](scheduler-on-machines.md) | What the scheduler gains on 32 machines |
| [where-the-time-goes](where-the-time-goes.md) | Where the time goes on 32 and 491 machines, and what stands in the way |
| [waiting-for-a-go](waiting-for-a-go.md) | What a `go` waits for, and what goes on beside that |
| [freezes-on-a-budget](freezes-on-a-budget.md) | How freezes are tested within a memory budget |
| [thousand-machines](thousand-machines.md) | How many workers a play takes, and what 500 machines gain |
| [real-machines](real-machines.md) | What holds on 200 and 1,000 machines, and what is slower there |

| Real programs | Decides |
|---|---|
| [closed-devices](closed-devices.md) | How a device is described from its answers and queries alone |
| [lab-clock](lab-clock.md) | How real resolvers live through months in a second |
| [lab-rules](lab-rules.md) | Which rules the model learned from real resolvers |
| [later-rows](later-rows.md) | When a later row makes an earlier phase validate |
| [withheld-lives](withheld-lives.md) | When less evidence makes a random life validate |
| [knife-edges](knife-edges.md) | Which failures the model misses in scenarios on the edges of its rules |
| [lab-paths](lab-paths.md) | How the lab tries several upstreams, stale sites and signers' faults |
| [storm-replay](storm-replay.md) | How a server's limit is told from the load generator's |

| The manual, and records | Holds |
|---|---|
| [manual](manual.md) | What the manual keeps, and where the rest is |
| [runs-of-model-5](runs-of-model-5.md) | The single timings and checks of model 5, with their commits |
| [past-figures](past-figures.md) | The earlier releases' timings, simulations and lab runs |
| [trying-imports](trying-imports.md) | What was tried against model 7's importers |
| [trying-storage](trying-storage.md) | What was tried against the fixes for lost data |
| [trying-gate](trying-gate.md) | What was tried against the gate |
| [trying-saved-logs](trying-saved-logs.md) | What was tried against saved lags and jumps |
| [trying-facts](trying-facts.md) | What was tried against updates, promises and the carry-over |
| [trying-gaps](trying-gaps.md) | What was tried against the bound on changes between two dates |
| [trying-keys](trying-keys.md) | What was tried against images, pauses and early keys |
| [trying-timers](trying-timers.md) | What was tried against the doubt of timers, and the lottery's start |
| [gate-review-on-the-workers](gate-review-on-the-workers.md) | The gate's review: forecast on the workers, revised by a coordinator, sealed in the ledger |
| [promises-of-model-7](promises-of-model-7.md) | Which promises a recorded history has checked, with crews and distant replicas |
| [promises-at-the-end](promises-at-the-end.md) | Which promises a recorded history has checked at the end, with power cuts |
| [promises-of-model-8](promises-of-model-8.md) | Which of the 202 promises a history or a trial has checked, and which are broken |
| [published-totals](published-totals.md) | Published totals, and the 2018 example |
| [search-budget](search-budget.md) | A budget of work for `remedy` and `size` |
| [polls-in-remedy](polls-in-remedy.md) | Which of a search's trials a poll may stand in for |
| [every-command-again](every-command-again.md) | What each command, route and page takes at three sizes |
| [cost-of-the-play](cost-of-the-play.md) | What whole rehearsals take, against 2c2f673d |
| [asking-again](asking-again.md) | What asking again costs, against 2c2f673d |
| [trying-the-second-fixes](trying-the-second-fixes.md) | What was tried against the fixes that those trials led to |
| [trying-the-third-fixes](trying-the-third-fixes.md) | What broke in the third round of fixes, and what held |
| [trying-the-fixes-of-sites-and-luck](trying-the-fixes-of-sites-and-luck.md) | What broke in the fixes of sites and of luck |
| [trying-sites-and-luck-again](trying-sites-and-luck-again.md) | What broke in the fixes that followed those |
| [trying-the-last-fixes](trying-the-last-fixes.md) | What broke in the last fixes of sites and luck, and what held |
| [trying-the-last-fixes-again](trying-the-last-fixes-again.md) | What broke in the fixes that followed those |
| [trying-the-very-last-fixes](trying-the-very-last-fixes.md) | What held in the very last fixes, and a wrong answer beside them |
| [splitting-population](splitting-population.md) | How `population` and the run's record were split |
| [splitting-resolver](splitting-resolver.md) | How `sim/resolver` was split, and its words made plain |
| [trying-console](trying-console.md) | What was tried against the console's fixes |

## Replaced designs

The first engine gave way to [skipping](skipping.md) and to an estimate of overload. That estimate gave way to [exact-overload](exact-overload.md) and the [census](census.md).

| The first engine | Decided |
|---|---|
| [timers](timers.md) | How a resolver's quiet stretches are stepped over |
| [forwarders](forwarders.md) | How fetches that follow a cache's expiries are stepped over |
| [overload-proof](overload-proof.md) | How most of a plan is shown to be free of overload |
| [overload-settlement](overload-settlement.md) | How the overloaded seconds are settled |
| [background-load](background-load.md) | How steady retries and floods are counted |
| [speed](speed.md) | Where the time of a rehearsal goes |
| [restarts](restarts.md) | How frequent restarts are skipped, and measured in one pass |

| The estimate of overload | Decided |
|---|---|
| [overload](overload.md) | Why one rule, of counts and shares, settles the root's capacity |
| [counting-load](counting-load.md) | How load is counted from the resolvers' timers, and checked against what was served |
| [solver](solver.md) | How the shares are solved without following every echo |
| [needed](needed.md) | How the capacity that a site needs is made enough |
| [yardstick](yardstick.md) | How the rule's decisions are compared with playing every query |
| [many-defeats](many-defeats.md) | What is done for resolvers that overload defeats hundreds of times |

These files still hold, but for one part each.

| File | The part that was replaced | Now in |
|---|---|---|
| [lulls](lulls.md) | Outages at any time within a lull, and settling a whole hold-down at once | [coasting](coasting.md) |
| [skipping](skipping.md) | Each resolver making all its own proofs | [automaton](automaton.md) |
| [inventories](inventories.md) | A chunk for each shard | [chunks-by-id](chunks-by-id.md) |
| [choosing-upstreams](choosing-upstreams.md) | A profile's choice of the first or the best reply | [worst-server](worst-server.md), [one-rule-for-caches](one-rule-for-caches.md) |
| [key-tag-signals](key-tag-signals.md) | Candidates that the importer wrote into each row | [evidence-as-facts](evidence-as-facts.md) |
| [real-machines](real-machines.md) | The engine that it measured, which estimated overload | [play-on-machines](play-on-machines.md) |
| [remedy](remedy.md) | Mends without a date | [dated-mends](dated-mends.md) |
| [final-refusals](final-refusals.md) | Layers that refused a write by themselves | [one-outcome](one-outcome.md) |
| [abandoned-runs](abandoned-runs.md#memory) | A guard that interrupted the oldest run | [memory-budget](memory-budget.md) |
| [lab-paths](lab-paths.md#chance) | Keeping a program's choice of server out of the lab | [worst-server](worst-server.md) |
| [gate-by-outcomes](gate-by-outcomes.md) | The search for an amendment that a `go` needs | [routine-amendments](routine-amendments.md) |
