# How CI keeps its timed tests from starving

## Problem

CI took 25 minutes. `go test ./...` started the simulations beside the fault test, whose healed clusters have a minute to finish. So the fault test measured the free cores, and waited up to ten minutes for them. Ten scripts then ran at once, one of them with more of the fault test.

## What takes the time

At 2c2f673d, all tests but the fault test took 4,500 processor seconds. The lab took 1,590 of them, `deploy/up` 470, the engine 350 and `test/overload` 340. All of those passed at the lowest priority on a machine with a load of 50. So only the fault test needs the machine to itself.

## Choice

Three stages: simulations, programs, and the fault test alone. A new package falls into the first, unless `.ci/setup.d/stages.sh` names it, so none can be left out. The fault test's two invocations became one, since each had its own count of free cores. Its upgrade tests so run two schedules, where they ran one.

`go test -p 1 ./...` would have kept one command, at the sum of all packages' times. A lock between test processes would have put the order into every package.

## The short tests

`testsize.Long` marks each test that took over 2.5 seconds, and each harness that starts a program. `go test -short ./...` is the README's command, and CI runs it first.

## Simulated time

The coordinator's, the worker's and the guard's tests already ran under `synctest`. Two tests of cancelled sweeps now do. Most others that sleep wait on sockets or processes, which `synctest` cannot see.

`TestDownloadsThatAreNotReadWaitForEachOther` was moved too, and moved back. Readers share one guard of memory in a process, and its channel ends the test binary when a later test closes it from outside the bubble.

## The long tail

A first whole run had five scripts of the first stage done in six minutes, and waited ten more for a few of the 400 plays. Since changes between two dates are bounded, a resolver has many more courses, and a lottery with the most load counts them all at once. `changing/35` went from 0.75 seconds to over 50, and `changing/371` from 1.3 to 24, of which the plain scheduler has half. That comparison now starts first, and runs beside all stages. The cost itself is [an open lead](open-leads.md).

## Fewer tails

At 42831560 CI took 32 to 36 minutes, much of that on idle cores.

| What waited | Why |
|---|---|
| The first stage | The engine's tests ran one after another: 790 processor seconds, on little more than one core. |
| The second stage | It began only after that tail, and its race detector ran two commands in turn. |
| The fault test | `TestNoWriteWaitsForAChange` asked for every core in the middle of a fair queue. So the 38 tests behind it waited for `TestEveryRound`, which took 275 s. |

The first two stages are now one, in which the scripts that only compute have a low priority. The long tests of the engine, the fast path and overload run side by side. The timed test of changes runs before the parallel ones. Four processes share the replica's tests under the race detector, and `remedy`'s thorough cases, which end on a few cores, run beside both stages.

**A wrong guess.** At first the short tests and the model check had the low priority too. A processor is shared by thread, so among 400 threads a script with one got a twelfth of a core, and six packages of the short tests passed their ten minutes. They now have the usual priority.

Go's build cache grew to 72 GB in 90 minutes of work in seven checkouts, and filled the disk during that run. The lab then reported a damaged capture.

**Another.** `internal/deploy/node` failed twice under the race detector in the first stage, at a load of 400: three new replicas gave no answer for 30 s. With eight such processes to a core, their handshakes missed their deadlines for 20 s, and all sixteen then founded their journals. `TestAnUploadGetsThroughASlowLink` then failed there in the same way. So the nodes and the replica have a short last stage for the detector, with their limits unchanged. The fault test now comes first, since it leaves cores to the two scripts in the background, which have the lowest priority.

**The result.** A whole run took 23 minutes, with a warm build cache: 7 for the fault test, 9 for the second stage and 6 for the last. It failed in the last, where two of the 24 clusters of `TestFullDisksRefuseWritesAndNothingElse` refused an upload after three minutes. They ran all at once under the detector, which spent 3,000 s in the kernel. [A silent replica passed for a full one](bugs/silent-replica-passed-for-full.md), which is fixed. Three run at a time all the same.
