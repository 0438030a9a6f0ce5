# The fault test on real processes

The promises had to be checked by something that shares no assumption with the code. So `test/faults` was written from the documents, and uses only the binary and the HTTP API.

## Cutting the network

| Option | Why, or why not |
|---|---|
| Network namespaces | They need privileges that a test run may lack. Not built. |
| A relay for each pair of nodes | A replica announces one address to all its peers, so they would leave their own relays. Not built. |
| A relay for each node, which ends TLS | Chosen. The caller's certificate says who is calling. It can also hold an answer back after the request has arrived. |

## Ordering the calls

Coordinators write to the journal too, so a model of only the clients' calls would have to guess their writes. Instead the longest journal that anybody saw is replayed first. Each answer then becomes the set of journal lengths that it fits, and Porcupine has only to find an order in which the length never falls.

## What it found in the product

| Seen | Cause |
|---|---|
| `verdicts` exited 3 in many of the first schedules | An amendment superseded the seal during the export. Superseded blocks are now served. |
| A branch at another step, under a name that was taken, was acknowledged (found while trying the commands) | The ledger compared only the inputs. |
| 1,000 workers did not finish in 7 minutes | The livelock of [crowded workers](crowded-workers.md), which was fixed separately. |
| Progress read 0 for most of a run | A first request did not wait for the coordinator. |

None of these lost a step or changed a verdict.

## Where the test was wrong

- It expected a repeated `branch` to succeed after the parent's population had changed. That would pass off an old forecast as new ("Expect a repeated branch to be refused once its parent is amended", 18d2781).
- It let a timed-out branch be saved late, but not fork late. One of ten 70-second schedules showed it.
- Porcupine timed out once. The pruned search could place a read before the write that it saw, and then tried the subsets of every other open call. Both were corrected in "Correct two false alarms in the fault test's order check", db34bf2.
- A paused node shared the test's process group, and a node was hung up when the test's shell left.
- `examples/tight-hold-down` ends on 1,000 workers before a kill can be aimed, so that test uses `examples/halvard`.

## Can it fail?

Bugs from the simulation's list were compiled into the binary with `-overlay`, and given to `-binary`.

| Bug | Schedules that failed |
|---|---|
| Drop the gate | 3 of 3 |
| Read without a barrier | 3 of 3 |
| Keep a seal across an amendment | 2 of 3 |
| Commit on the leader's disk alone | 19 of 20 |
| Let a rolled-back replica vote | 4 of 20 |
| Count a repeated result | 0 of 20 |
| Drop the epoch fence | 0 of 20 |

Only the simulation and [staged stories](bugs/fault-test-missed-double-counts.md) catch the last two. From outside, a deposed coordinator's seal shows only if it follows its successor's in the same run, since both have the same digest. Why the repeated result went unseen was not established; rounds this small may seldom be raced.

## Result

At db34bf2, 200 schedules made 104,322 calls and showed no violation, in 4 min 37 s on a busy 32-core machine. Once healed, a cluster finished all its runs and a new one in 1.7 s at the median, and 5.9 s at worst. Ten schedules of 70 seconds showed none either.

With the first model, it also passed on 28 virtual machines (823ece5: 18,431 calls in 320 s, through power losses, partitions, pauses, clocks off by up to 400 days and replaced machines), and on 1,000 machines whose leading coordinator was killed twice in each of five rehearsals (4cc9bb1).

## Real rollovers, cancelling, deleting and revoking

The same replay took them. Three things needed a design.

| Problem | Choice |
|---|---|
| A deleted run's last entries can never be read. | Its journal is read after the last write, and one extra state stands for any reports sealed since. Cancelling first would make the history exact, but never delete a run in mid-computation. |
| A seal is opaque from outside. | The call keeps the report that showed it. The step must then find just those reports in force. |
| "A refusal is final" is about two calls. | An answered repeat ends the time in which earlier copies may take effect, and a refusal must have a reason after any of them that was saved. |

It found that a command whose write was saved, and whose run was then cancelled while it waited, exited 3 with only an error, just like a refusal. It now prints the report.

The new rules were wrong three times. They expected a forecast to become the report in the step's own write, where a coordinator seals it anew. They took a real rollover's `decision` to cover its forecast, where it covers the saved steps. And they did not allow for a write being refused together with a colleague's copy that gave no reason (seed 1005), which is the price of finality.

Five more bugs were compiled in. The staged tests catch a refusal that is not final, a seal that is not checked and a `progress` without its barrier. The schedules catch a revoked key that is let in (1 of 1) and a branch that forgets what its parent loosened (2 of 6). The first of these passed at first: the link held back all over 300 bytes, a heartbeat has some 650, and so the step never left its follower. That test now shows that the follower still answers reads.

## Storms and long journals

Model 3 and the replica's new store added paths that the schedules never took. Their rehearsals end after two rounds, and their journal fits one page of a checkpoint. Their three shards are fewer than the workers' threads, so no sweep's rehearsal went to a part of the workers: a counter compiled in showed none in `TestSweeps`, against 100 in `TestWideSweeps`.

| Problem | Choice |
|---|---|
| A download takes some milliseconds, so a random kill misses it. | The relay lets a ration of bytes through to the replica, and tells the test when it is spent. Each ration is larger than the last, so the kills move through the download. |
| A backup is about every run at once, and has no place in one run's order. | It is checked apart. Its head for each run must be no earlier than any journal read before it, and within any read after it. |
| A further round is rare in random inputs. | One input has a surplus and a second candidate, and takes at least six rounds. The kills are aimed by the coordinator's count of rounds. |

Three bugs were compiled in, and each failed its test at the first try: a download that drops the first record of each page, a backup without the log since the checkpoint, and a successor that skips the further rounds.

One fault in the product came from a test without any fault. The engine's check that no phase depends on a later one draws inputs that seldom overload a site. With the storms of `internal/sim/reference` in their place, 3 of 600 gave an earlier phase another digest when the plan ended sooner. The census smoothed a flood that began by chance if it was brief, and took its length from a span that could end in a later phase. On a cluster that is one key with two results, and so an alarm. A flood that lasts to the end of its phase is now never brief (73e3373). After that, 2,200 storms with shorter plans or other futures showed no difference. Neither did 500 inputs rehearsed after up to three other populations had taught the same root, nor 60 nightly storms solved on one core and on three.

The simulation added up only the results that come with a round's end, as a relay does. A leader adds them up as they come, so it now checks both.

A correction of the shares stores a phase's blocks a second time under the same key, so a worker that misses it keeps verdicts that failed the check. Without a fault, 15 exports never met such a block, since the same workers get the same shards. One test therefore freezes a worker through the correction, and lets only that worker answer. The sealed digest rejects its blocks, and the phase is computed again.

### The whole check for model 3

Each run had `-schedules 60 -sweeps 4 -crowds 4 -transfers 4 -parallel 5`, the upgrade from 76e6ec1, every staged story, 1,500 simulated schedules and the 33 deliberate bugs. Faults are the kills, pauses, cuts, delays and spoiled disks that the schedules logged, with one for each direction of a cut.

| Commit | `-seed` | `-storms` | Schedules | Faults | Kills in a download | Calls | Violations | Load on 32 cores |
|---|--:|--:|--:|--:|--:|--:|--:|---|
| af188dc | 7000 | 4 | 204 | 4,634 | 40 | 98,301 | 0 | 37 to 246 |
| 456d97b | 8000 | 10 | 216 | 5,108 | 31 | 107,647 | 0 | 6 to 114 |

No test failed or was repeated in either, and every deliberate bug was caught. `EveryRound`, `ManyWorkers` and `Outside` were not run.

## The kinds that the review of d138f83 found

The check above passed 216 schedules and saw none of that review's bugs. The fixes came with tests inside their
packages, but none with every node its own process. Most of these bugs need two events within a few milliseconds, so
they are staged and not drawn.

| Problem | Choice |
|---|---|
| An amendment must fall between two requests of a command. Suspending the command hit that only now and then. | The relay sees each HTTP/2 request begin, and holds it. The test amends before the first, then before the second, and so on. |
| A backup must stay half read, but socket buffers and Go's window swallow 4 MB. | The client has a window of 64 KiB. |
| A revoked replica stops by itself, so it cannot show who would believe it. | The same binary runs as a lone journal with that key, at that address. It never learns of the revocation. |
| Random bits nearly all hit a checksummed value or a free page. | Two further kinds aim at the start of a page, and at the count of a leaf. |
| A restore takes some tens of milliseconds. | It runs in bursts of 0.2 ms, and is killed once its folder has changed so often. |

The planted bugs are those of d138f83 itself, given as `-binary`. For the upgrade, it was upgraded to from 76e6ec1.

| Rule | What it saw on d138f83 |
|---|---|
| All replicas hold the same blobs | 56 chunks of a deleted inventory were on some replicas only. |
| Each replica holds what the runs need | One lacked 239 of 410 blobs after its download. |
| Every backup is restored and exported | That replica's backup restored to a run that could not be exported. |
| No replica hears a revoked key | One did after a restart, before it had caught up. |
| No command believes a revoked replica | `journal` said that the run is unknown. |
| A damaged replica answers rightly | A saved report got status 404. |
| It does not crash | It ended in a panic of bbolt's. |
| It does not hang | It hung, as did the present code: see [that bug](bugs/damaged-headers-hung-a-replica.md). |
| A killed restore never looks whole | The folder opened without its run. With `--cluster`, the replica started empty. |
| An amendment during a wait gives no `go` | `step` exited 0 for a no-go. |
| An amendment during a read changes all or nothing | `owners` exited 3, with "never sealed with that digest". |
| Runs that are polled finish | They had not after 80 s. |
| A worker leaves a coordinator without the journal | The run stayed at 0%. |
| Waits end without workers | None had after 80 s. |
| Pauses during an upgrade | Three older replicas of five ended. |

A replica that does not verify its file before it ends a backup was planted with `-overlay`, and two of three seeds got a
backup that lacked a record. The third found [another bug](bugs/damaged-root-passed-for-empty.md) of the present code.

`TestInventories`, which draws its faults, passed on d138f83. It shares its rules with the two staged tests that failed.

Eleven further seeds of flipped bits and four of inventories passed, as did the pauses in upgrades from 76e6ec1 and d138f83.
Two whole runs shared 32 cores with a load of 110 to 260. `TestContests` found [a wrong seed](bugs/deleted-runs-report-had-seed-0.md)
in one. Every other failure was a lack of time: `TestSchedules` and `TestTransfers` in their last `remedy`, and once
`TestBooks` and the old input of `TestStorms`.

### Faults that follow the run's progress

`TestEveryRound` timed a rehearsal and slept for a part of that, so on 32 cores the run ended before its faults. Now the
relay holds each worker's result until the test lets it pass, and the test looks at the leader's count of rounds before
each. A round's middle is half of its results. The faults, the cluster's size and the check of the record are as before.
It needs only 65,000 resolvers, and so runs with the other tests. `TestThePlay` uses the same relay, so a play
cannot begin unseen. Size tells a result from a heartbeat: an empty one has about 140 bytes, and a heartbeat at most 91.

| Planted with `-overlay` | Result |
|---|---|
| A successor leaves a gap between the ranges that workers hold | `TestEveryRound` failed when it first killed a coordinator. |
| A coordinator goes on with its play after an amendment, and offers the outcome | `TestThePlay` failed with an alarm. |
| The leader adds up a repeated result | Not seen. The second copy must come while its round is still open. Holding all results for 1.5 s did not bring that about, and was taken out again. The simulation catches it. |

### The rules that had caught nothing

A tester switched off each of the 91 rules for records in turn, and the doctored records missed 11 of them. Now they miss
one, whose complaint cannot be reached: a list of deletions always fits the state before the run or the one after it.
That rule acts through the order of calls, and two doctored records pass once it is taken out. Porcupine's complaint
needed a history made by hand, since the check of pairs that comes before it finds all that the doctored records hold.

`TestInventories` passed when a deletion freed the plan and manifest of a run that stays. Each operator ends with a
rehearsal, which stores both again, so only a backup that fell between the two could show the loss. It now deletes one
of the two runs at the very end, and compares the blobs again.

That test and ten older ones had no caught bug on record. Each got one in a copy of the code, and passed without it.

| Test | Planted | Result |
|---|---|---|
| `Inventories` | A deletion frees what another run needs | Failed on 3 seeds of 3, for a missing manifest. |
| `AnOperatorWhoIsRevokedAfterAStep…` | The refusal is passed on as it is | Failed with exit code 3. |
| `AnInventoryIsNotRefusedForChunks…` | Chunks are not sent again | Failed with exit code 2. |
| `TwoStepsThatLeadToOnePlan…` | A forecast's name leaves out its step | Failed: the second step was refused. |
| `ResolversThatComeBack…` | Those who come back still count as lost | Failed: an amendment was refused. |
| `Sweeps` | Losing the holder of a sweep's shards raises an alarm | Failed on 2 seeds of 4. The default seed passed, and kills no worker or coordinator. |
| `WideSweeps` | A crew that is not all the workers leaves out a shard | Failed: the run stopped. |
| `Upgrade`, from d138f83 | A download drops the first record of each page | Failed on a damaged backup. |
| `ManyWorkers`, with 12 | A successor counts a range that a worker holds twice | Failed in 1 try of 2, with `-patience 20s`: two results covered one shard. |
| The same | A successor leaves a gap between the ranges that workers hold | Passed in 4 tries of 5. In the other the run stopped, and the test was ended by hand in its ten minutes' wait. |
| `Outside`, on `rollcall up` without faults | No gate and no safe point | Failed for the missing safe points. |
| `Crowds` | A run that is interrupted for memory is given up | **Passed**, on 2 seeds of 2. |

`TestCrowds` no longer fills its budget. No node held over 17 MiB of the 160, and no run was interrupted. Its rules do
work: in a copy with 10 MiB it failed with that bug, and passed without it after six interruptions. But at 16 MiB
nothing was interrupted, and at 6 MiB runs were stopped without the bug. A budget within so narrow a range would fail by
chance, so the test is as it was, and only the tests in `internal/` show that runs take turns.

No test of the coordinator had a guard. `TestARunThatIsInterruptedForMemoryWaitsItsTurnAndFinishes` gives it the real
one, on a clock that stands still while anything computes. Each of two runs holds 64 MiB of ballast while its round is
open, and there is room for 96. The older stays open for a minute, since a run is halted only at its third failure, and
a shorter wait would hide the bug. The test takes under a second. It passed 150 times of 150 on two cores, and as often
on 32 with a load of about 60.

| Where the run is given up | Caught before by | The new test failed |
|---|---|---|
| In the guard | Three tests of the guard and one of the worker, but none of the coordinator | 20 times of 20 |
| In the coordinator, whatever the guard says | No test of the coordinator could | 20 times of 20 |

**The halt at 6 MiB needs no crowd.** The same runs halt one by one. These are real processes without faults: one
replica, two coordinators and three workers, with two threads each. Each run has its own seed, and each figure is from one
cluster. The second figures at 6 MiB were taken with heap profiles on.

| Input | Short of memory | Halted, one by one | Halted, all at once |
|---|---|---|---|
| `starved` | Coordinators, 6 MiB | 5 of 8, and 3 of 10 | 1 of 8, and 13 of 16 |
| `starved` | Coordinators, 7 or 8 MiB | 0 of 16 | 0 of 16, after 14 to 17 interruptions |
| `starved` | Workers, 6 MiB | 0 of 8 | 0 of 8 |
| The engine's `surplus`, which halts alone at 26 MiB | Coordinators, 40, 56 or 80 MiB | 0 of 12 | 0 of 12, after 8 to 10 interruptions |
| 7,600 clients of 400 caches | Workers, 6, 8 or 12 MiB | 0 of 12 | 0 of 12, after 10 to 17 interruptions |

The guard acts at 4.8 MiB of 6, and a coordinator with one such run at work held 4.8 to 5.5. So chance decides, and a
few hundred KiB tip it. As the first run of a new cluster, each of eight seeds finished. A coordinator that has worked
holds a little more that is in no pool: 0.4 to 0.6 MiB in the encoders of its links, which keep room for their largest
message, and 0.3 MiB in the compressor. That levels off: 60 runs in a row finished at 7 MiB, with two tries that
failed. The heap profiles of a halt in a crowd and of one alone have the same main entries.

Reading the guard for this did show [a race](bugs/run-was-blamed-for-one-that-had-ended.md), which was not the cause.

### Where the time goes

The package took eight minutes on 32 cores. Each test linked the binary anew, and eight ran one after another. Now it is
built once, and the tests overlap. Most of the processor time is plays: the `remedy` that ends each schedule takes 58
core-seconds on a busy machine, against 4.5 at d138f83, and is then repeated for the reference. So those tests keep
four cores from the others.

That was not enough under `go test ./...`. The overlap moved those tests into the first minutes, when other packages fill every
core, and `TestSchedules` and `TestStorms` ran out of patience in two full runs of two. They now wait until the machine has room.
Their limits, workloads and seeds are as before.

`TestStorms` has gained an input. Its `doubtful` was too large to be played at d138f83, and took a second.
Played, it took 24 core-seconds, so all its faults fall within the first play. `played` is the same storm at about an eighth of
the size, and the test demands that it is played. At first it replaced the large one. A second reader held that to be a change of
a fault test's workload. With both, the large one ran out of time in three full runs of three, and was
behind a flag until [the play was made cheaper](bugs/played-runs-outlast-the-fault-tests.md).

## Slow links

A census has about 200 KB, which takes a second at 2 Mbit/s. Under the load of `TestSchedules`, whose commands give up after 3 s, no step was acknowledged in four schedules. That of `TestBooks` made steady progress, but outlasted its 70 s in two of five runs. So `TestSlowLinks` gives its commands 15 s, and fails once no write has succeeded for a minute.
