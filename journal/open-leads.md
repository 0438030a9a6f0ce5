# Open weaknesses and leads of model 8

None of these has a test yet. Those that have one are the known [wrong answers](../README.md#known-issues) and [needless doubts](../docs/reference/known-issues.md). What a rule gives, or what cannot be fixed, is in the manual.

**The journal**

- [At a distance](restarts-and-elections.md), `TestSchedules` mostly fails for want of a saved step, and gets it only from [faults that are further apart](schedules-at-a-distance.md). An ideal journal would get a few at 80 and 200 ms. Skipping the listening [let founders fork](bugs/vouching-let-founders-fork.md).
- A cold start waits for a replica whose removal was cut short. [Going on seems unsafe](cold-start-during-a-removal.md).
- A replica drops the calls in flight as it takes on a rotated certificate.
- At 200 ms, with 1% loss and a slow disk, a failover can still take over 3 s: after several lost packets, or when [an entry of the lost leader comes a second late](bugs/late-heartbeat-split-the-election.md). `remedy` takes about 12 round trips for each trial, and `amend --update` 33 from a region without a replica.
- `recurring-tenfold` may pass a budget of 12 GiB. [The account of a play's memory](fitting-somewhere.md) leaves out its shares, and `harmBelow` ignores `--threads`. A phase's records still travel whole.
- A replica that was removed while paused still ran 10 s after it resumed. A coordinator that is added while a console runs the nodes does not start.
- Founders that d9cac0c3 removed ask the coordinators only once, as they start. The spin models do not cover founding.
- Once, on a crowded machine, a newcomer got no vote in 30 s after an upgrade from 2ef3e40e and a killed `cluster add`. 60 such replacements did not repeat that.
- A cluster that was never restored accepts another cluster's backup. Disk quotas are not seen. On a cluster, a dry run's branch shuts the last release out.
- Records of 1 to 2 KB can [eat the reserve](bugs/scattered-pages-counted-as-room.md) of a file whose free pages are scattered.
- Under faults, deleting a missing run exits 3 and not 2. `cluster recover` exits 1 on a damaged survivor. `backup --data` fails while `up` runs without `authority/`. A revoked worker once ran on for 35 s after a recovery.

**The scheduler**

- [Crews](crews.md): each lost troupe has all the others tell their load afresh, and a lost conductor has all cast again. A slow conductor of over ten workers is not noticed.
- [A coordinator that conducts](who-conducts.md) is judged by its threads and its stolen time, so one that is slow for another reason is not noticed. The leader is chosen without regard to either.
- [Sweeps](whole-runs.md): a whole run counts on 1 KB a resolver, even without overload. Two coordinators claim up to a fifth of the runs at once, and the loser logs a needless warning.
- [A moved date](trails.md) still costs one pass. It also casts troupes if the step changes the root, or if the earlier play passed over a calm from there on.
- [On small machines](small-machines.md#what-stands-in-the-way) a rehearsal is four times its limit, and losing the leader can add over 3 s to a `go`. Spares and the shared adding up of a census show no gain in calm runs. A call that the fault rig repeated by mistake crashed a coordinator, which was not traced.
- No test fails with a bug planted in how tallies by home treat wrong clocks.
- `twenty-million` in 10 GB peaks within 30 MiB of the guard.
- `random-71007` at 2% took twice as long as in 2c2f673d to reach day 103, in [one run](cost-of-the-play.md). Three threads did not repeat that. `expired-copies` takes 1.4 times as long, since each resolver lists the expiries for itself.
- The check of luck makes an update of one row [cost about three times what it did](asking-again.md). Its rolls could be revised for the changed rows.
- [The conductor](conductors-time.md) builds one site's blocks on one thread.
- [A resolver's life](instructions-of-a-life.md#what-is-left) is still simulated for the census, the cast and the verdicts.
- [Under about 0.65 KB for each resolver that asks the root](wait-of-the-play.md), a play is many times slower.

**The gate**

- A replica still reads all rows once for each state if a saved jump is of a cache, or if resolvers that lost users once had more than the margin. The reviewer keeps its forecast only in memory.
- A row's `source` and `stated` are taken on trust. An earlier release's "newer observations" may hide a stated `anchor_form`.
- Without a cluster, each command decodes the record twice. That took 0.45 s after 210 days of three imports a day.
- The objections `Unassumed`, `PromisedInstalls` and `DroppedInDoubt` may be implied by "not routine". That is not proved, so they stay.
- A dry run of an amendment reads every row of both populations on the replica, and leaves a branch. An edited row of `journal --inputs` is registered whole, with its derived cells.
- A full capture whose clock is wrong, but not ahead, looks true. So does a foreign tag in place of one that nobody signals.
- On a further seed, only lags that still stand count, and a jump has its first seed's users. The gate's replay of luck skips clients' own luck.
- A retired server's departure may never lift.
- Unless its prefix has fixed anchors, an address that falls silent within the hold-down [counts like one that never signalled](senders-of-a-prefix.md).

**Verdicts**

- Alike resolvers that are each over the margin are [replayed as one](bugs/a-few-were-lucky-together.md), so their rare failures do not add up. The spreads of own draws and of caches' hours are not added either.
- A rare failure of a large cache gets twice the spread that it needs, since its 16 draws count as four. 150 sound caches and an outage of two minutes need a limit of 5%, where 2% would do. A thin `go` of under 65,536 resolvers can cost seven times what it did before the other draws.
- Over 16,000 resolvers, the bound on the load is statistical. Bad luck that must strike several resolvers at once rests on at most 16 lotteries.
- A lottery with the most load counts all of a resolver's courses at once, and model 7 has many more. [Some small plays take 15 to 30 times as long](quiet-life.md#wrong-guesses), and a `go` may be needlessly `undecided`.
- Which failures stand after a play's end is a list of exceptions, and is not proved.
- The lists of `resolver.World` still run to the plan's end, so [only tests](foresight.md) keep a phase from depending on more than its key. The bound on replays [did so at first](bugs/the-bound-on-replays-saw-the-future.md).
- The work of the check of luck is estimated, and the drift of a fleet lies outside its bound. A large resolver that fails for long with an excepted wrong clock can still make it slow.
- `owners` does not list a resolver that is only perhaps exposed.
- A cache that does not validate adds no load where a dnsmasq passes its queries on. That was only read.
- A checkpoint can turn `validates` into `unknown`. After an early end of the play, `trusts` once kept a key that the whole play drops.
- A small `go` with many large caches has become dear: 60 caches with outages take 3.4 core-seconds, against 0.2 before their luck was checked.
- If the only site is out for good and another replaces it, clients of plain caches can be `unknown` from the switch on.
- Over 16,000 resolvers, a played phase can show a UDP peak from the first census beside a far lower TCP peak from the play.
- The census plays each uneventful life of a resolver that has no class, such as one whose clock is days ahead. With restarts every few minutes [that is dear](bugs/the-future-cut-a-samples-series.md).
- A row from captures is rehearsed without fragments only for replies over 1,452 bytes, even if it is given a smaller `mtu`. With over 8 other candidates it loses them all at such a `max_reply`, in earlier phases too. Both were read from the code.
- As a frozen site's set expires, an Unbound behind an Unbound is [needlessly `unknown`](bugs/the-home-site-decided.md).
- While a very slow site has yet to get a larger set, those who lose fragments are [needlessly `unknown`](bugs/the-home-set-the-hour.md).
- The table of built-in keys follows the makers' releases. A distribution's backport gives a needless `fails`, until the row has `anchors`.

**Facts**

- Three of 1,200 histories keep a `fails` of d9cac0c3 after an upgrade, where a fresh record validates. 10,500 others did not repeat that.
- Some updates that 2ef3e40e or d9cac0c3 merged cannot be retracted. The refusal saves nothing. If all such updates of a run changed nothing, its retractions are not guarded.
- An undated update with a blank `software` makes a resolver needlessly `unknown` before the date of its registered row.
- [Disputes](bugs/a-repeat-hid-a-disputed-change.md) of several settings are not combined.
- An older signal makes 8 of 324 dated rows without the new key `unknown` in some phase.

**Files and advice**

- [A search's budget](polls-in-remedy.md) does not see calm days that are played in 16 lotteries, and a mixture may ask for far too much capacity. Its polls run on the operator's machine, as do the passes of the commands `owners` and `diff`.
- `size` and `remedy` propose no new site, and no dated change of `tcp_connections`.
- pcap and dnstap files record no drops, and those in pcapng's obsolete Packet Blocks are not read.
- `sensitivity` of a `go` whose overload is played rehearses every assumption in full. For `halvard` at 2% that is [an estimated 25,000 processor seconds](sensitivity.md), against 9,000 before.
- A sweep over HTTP holds its variants until it ends, so large writes at that replica may get 503 meanwhile.
- [Round trips of real resolvers](bugs/state-said-more-than-was-read.md) left leads about BIND and about replaced states. [One in a hundred](checking-the-evidence.md) fails where its row validates, mostly by the hour of a timer.
- A BIND with only built-in keys that was set up within 30 days after the switch is needlessly `unknown` after the revocation.
- `upstream` and `sweep --vary` refuse a group in its other Unicode form.

**The size of the source**

It has about 185,000 lines, and should have under 175,000. A search for unreachable functions, unused fields and parameters, repeated statements and copies of library functions found fewer than 50. So the rest must come from giving something up:

- `bench` has 2,800 lines, of which `where`, `traffic` and `plain` have 600. The journal's figures could not be measured again without them.
- Packages that only tests and benchmarks import have 3,700, with `sim/reference`. All are in use.
- The rules of earlier formats open stored data: `journal/legacy.go` has 320 lines, `facts/format2.go` 80, and about 90 places in `journal` ask for a format.
- Spares, `lead/pioneer.go` and `worker/way.go` only buy speed, for 170 lines and their callers.
- About 185 loops only map one list to another. One function for them might save 400 lines, but JSON tells an empty list from none.

**The tests**

- The lab leaves out a resolver's forecasts, so [its model can validate where the report is `unknown`](checks-of-model-8.md#the-missed-failure). That page also has six untraced complaints of the property tests.
- Hardly any random input has its first date after the origin, so the plain scheduler seldom checks that a resolver begins again there.
- `TestSkippingChangesNothingInLongOverload` finds too few failures from case 77000000 with 6,000 cases. No record differed.
- On a crowded machine a worker [grows while its guard collects](flakes-on-a-crowded-machine.md), so `TestFreezesKeepToTheBudget` comes near its limit.
- `TestApprovals` once had four undue refusals at a load of 180, and its record was lost. [Its opening had probably run out of time](trying-gate.md).
- `TestWithholdingAnyLifeGivesNoBetterVerdict` complains of about one case in 200. All that were traced are [the generator's](withheld-lives.md).
- `TestManyWorkers` passed with 1,000 workers, in one run on 30 nearly idle cores. On 16 to 24 cores that other programs kept busy, no leader of the journal lasted, once after five coordinators were killed. That was not tried again after [links had become cheaper](a-crowd-costs-the-journal-little.md).
- The plain scheduler takes the census's `Terms` from the engine, and its judge what excepted causes hide. Only cases written by hand check those.
- `TestUpgradeUnderLoad` no longer has the old command line update a run of the new model, and writes no more to a run whose step was refused. No test measures the memory of the smallest `up`.
- Nobody else has tried the fixes for [two spellings in a record](bugs/two-spellings-stranded-a-record.md) and [the walk through the caches](bugs/luck-walked-every-path.md), nor in effect [the luck of a repair before the start](trying-the-very-last-fixes.md). No test fails without the check of sizes in `findQuarrels`. A cache's witnesses lie in any shard, so their worker may fetch a whole inventory.
- `TestDistantReplicas` once had no step at 600 ms, at a load of 150.
- On a starved machine `TestSchedules` has no step even between near replicas, and an audit that runs out of time has the checker report unread runs as lost.
- The simulation has no clock that stands still, and brings old voters back only all together.
- Case 7600211 of `TestARehearsalEqualsThePlainSchedulers` is `undecided` for its denials. The test looks for room only at the site that the report names, by its real peak and not the census's bound. The other site is short, so the decision is right.
- Case 9500072 of `TestSitesThatArriveOrChangeEqualThePlainSchedulers` is `undecided` by the bound on replays, which that test does not expect. It takes 40 processor seconds.
- The start-up rule's model has been searched to its end only for three replicas.
- A client's story does not say that its cache's signals lacked a key.
