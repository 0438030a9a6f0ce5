# Open weaknesses and leads of model 7

None of these has a test yet. Those that have one are the [known issues](../README.md#known-issues). What a rule gives, or what cannot be fixed, is in the manual.

**The journal**

- While most replicas restart every few seconds, [an election seldom gets its turn](bugs/quick-restart-let-founders-fork.md). [Distance makes that worse](distant-replicas.md): at 600 ms, one replica that restarts every 2 s holds up writes.
- A cold start waits for a replica whose removal was cut short. [Going on seems unsafe](cold-start-during-a-removal.md).
- A replica drops the calls in flight as it takes on a rotated certificate.
- Encoding a checkpoint, and restoring the ledger from one, still run on Raft's loop.
- At 200 ms, with 1% loss and a slow disk, 1 of 24 failovers took 3.33 s. `remedy` takes about 12 round trips for each trial.
- One of the two largest workloads peaked at 12.8 GiB of 12. A phase's records still travel whole.
- A coordinator that has just started does not wait for a worker of which it has never heard. The seventh restart of a needed worker stops a play.
- A replica that was removed while paused still ran 10 s after it resumed. A coordinator that is added while a console runs the nodes does not start.
- Founders that d9cac0c3 removed ask the coordinators only once, as they start. The spin models do not cover founding.
- `cluster recover` needs hard links. It sets aside the link of a survivor that it does not choose, so that replica's new file is not on its volume.
- When a backup is replaced, a deletion of format 6 or before is matched by the rehearsal's name alone.
- An amendment that races its run's deletion said that the journal "holds nothing with the hash".
- Once, on a crowded machine, a newcomer got no vote in 30 s after an upgrade from 2ef3e40e and a killed `cluster add`. 60 such replacements did not repeat that.

**The scheduler**

- [Crews](crews.md): each lost troupe has all the others tell their load afresh, and a lost conductor has all cast again. A slow conductor of over ten workers is not noticed.
- [Sweeps](whole-runs.md): with one run for each worker, the slowest machines end the sweep. A whole run counts on 1.2 KB a resolver, even without overload.
- On eight workers of one thread, an eighth of `halvard` took 7.1 to 8.4 s, against 6.4 to 8.2 at 2c2f673d. The conductor now has one thread there.
- [Under about 1 KB for each resolver](one-pass.md), a play is many times slower. So is one whose site was [short long before the start](overload-in-the-past.md).
- No test shows that the look before a cast is left out where connections limit a site.

**The gate**

- A replica still reads all rows once for each state if a saved jump is of a cache, or if resolvers that lost users once had more than the margin. The reviewer keeps its forecast only in memory.
- A row's `source` and `stated` are taken on trust. An earlier release's "newer observations" may hide a stated `anchor_form`.
- A newcomer that is sent while reports are awaited counts as a turn, and so costs a needless reason.
- Without a cluster, each command replays the log since the last snapshot. That took 2 s in the eighth month of daily imports, and a day's commands 10 s after a year.
- A full capture whose clock is wrong, but not ahead, looks true. So does a foreign tag in place of one that nobody signals.

**Verdicts**

- Over 16,000 resolvers, the bound on the load is statistical. Bad luck that must strike several resolvers at once rests on at most 16 lotteries.
- A lottery with the most load counts all of a resolver's courses at once, and model 7 has many more. [Some small plays take 15 to 30 times as long](quiet-life.md#wrong-guesses), and a `go` may be needlessly `undecided`.
- Which failures stand after a play's end is a list of exceptions, and is not proved.
- `resolver.World` sees the whole timeline, so only a random test keeps a phase from depending on more than its key.
- The course for a failed start [may understate a Knot's flood](trying-gaps.md). That was not seen.
- The table of built-in keys follows the makers' releases. A distribution's backport gives a needless `fails`, until the row has `anchors`.

**Facts**

- Three of 1,200 histories keep a `fails` of d9cac0c3 after an upgrade, where a fresh record validates.
- Some updates that 2ef3e40e or d9cac0c3 merged cannot be retracted. The refusal saves nothing. If all such updates of a run changed nothing, its retractions are not guarded.
- An older signal makes 8 of 324 dated rows without the new key `unknown` in some phase.

**Files and advice**

- [A search's budget](search-budget.md) does not see the checks of luck, and a mixture may ask for far too much capacity.
- `--force` keeps a backup or an export only against a file of its own kind.
- The Lua of a PowerDNS that does not validate is not read, nor the policy zones that it names. A PowerDNS with `rpzPrimary` is always opaque.
- pcap and dnstap files record no drops, and those in pcapng's obsolete Packet Blocks are not read.
- `sensitivity` of a `go` whose overload is played rehearses every assumption in full. For `halvard` at 2% that is [an estimated 25,000 processor seconds](sensitivity.md), against 9,000 before.

**The tests**

- `TestStatusSaysWhatEachRunIsWaitingFor` failed once under the race detector, at a load of over 100: a third run computed where it should have been queued.
- Nobody else has tried the six fixes in [the second trial](trying-the-second-fixes.md), or checked `TestFreezesKeepToTheBudget`.
- Hardly any random input has its first date after the origin, so the plain scheduler seldom checks that a resolver begins again there.
- `TestSkippingChangesNothingInLongOverload` finds too few failures from case 77000000 with 6,000 cases. No record differed.
- `TestApprovals` once had four undue refusals at a load of 180, and its record was lost. [Its opening had probably run out of time](trying-gate.md).
- `TestWithholdingAnyLifeGivesNoBetterVerdict` complains of about one case in 200. All that were traced are [the generator's](withheld-lives.md). 7100190 and 7100736 were not.
- `TestManyWorkers` passed with 1,000 workers, in one run on 30 nearly idle cores. On 16 to 24 cores that other programs kept busy, no leader of the journal lasted, once after five coordinators were killed. Idle heartbeats alone would take four cores, and each new link costs six handshakes. Resting after failed dials did not help.
- The plain scheduler takes the census's `Terms` from the engine, and its judge what excepted causes hide. Only cases written by hand check those.
- `TestUpgradeUnderLoad` no longer has the old command line update a run of the new model, and writes no more to a run whose step was refused. No test measures the memory of the smallest `up`.
- The start-up rule's model has been searched to its end only for three replicas.
