# Tests that were bent, or never checked

Each was read by somebody who had not written it. `TestEveryRound` is in [the fault test](fault-test.md#faults-that-follow-the-runs-progress).

| Test | Finding | Done |
|---|---|---|
| Two capacities that d427a21 lowered from 10 to 5 | The retrials' test went with the retrials (31600cf). `unconfirmed.txtar` has 10 again, and its `go` is now played. Seeds 1 to 12 all give `undecided` and `played-worse`, so it sits on no edge. | Nothing. |
| The staged case that could be 12% too hopeful | It is within 2%. | The allowance is gone. |
| The one that could be 70% too hopeful | Its seconds of failure are 65% too low, which is a known issue with a test that is expected to fail. But the 70% also covered its count of failing resolvers, which is 10% too low. | That count may be 12% too low. |
| The one that allows too few queries | It is the same case, at 26% to 28%. All seven allowances for the load excused either direction, so six cases could have become too hopeful unseen. | Each has a sign. One is gone, and three are narrower. So are two for harm that is too gloomy. |
| The excused storm, `one-cache-decides` | No known storm is excused any more: none may be a `go`, whether it is played or too large for that. | Nothing. |
| The planted repeated result | After the merging it reached only a relay's sum. 0341cad added a second that reaches the leader's. The dispatcher's own tests also fail with either. | Nothing. |
| `link_test` | The least work worth sharing fell from 100 to 40 ms, and the test had lost its edge on one side. 0341cad put that back: it fails at 100 ms and at 20. | Nothing. |
| `pool_test` | A conflict is now reported when its round ends, so the test waits for that. No result is used sooner. It fails if the doubles are not compared, and `await` checks both ways of adding up. | Nothing. |
| `TestRecordsEqualThePlainSchedulers` under `-race` on four cores | It still failed. Two minutes had to do for eight cases on three clusters and for the plain scheduler, so no large `-cases` could pass either. | Each cluster has two minutes for each case, counted once the plain scheduler has ended. The limit only ends a hang, and the comparison is unchanged. |

## Those of model 5

| Test | Finding | Done |
|---|---|---|
| `compareWithPlain`, past a million tries (abf2433d) | It had to follow 6ffde73a, after which the load of seconds without drops is the census's. But it also stopped comparing the peaks, which stay exact in a second with drops. | It demands those peaks and the capacities, now also of large populations. |
| `TestANoGoThatDropsMayAvertIsNotTold` (5e91258a) | No poll raises an alarm any more, so it had no interim to look at. | It asks for one after each phase, and demands one from before the withdrawal. It fails if every lasting failure counts as sure. |
| `TestStatusSaysWhatEachRunIsWaitingFor` (a2aacbbf) | It demands the same stages. | Nothing. |
| The two tests of a sweep that is cancelled or deleted (5ca216c9) | Their limits only end a hang. | Nothing. |
| The console's story that fails (5ca216c9) | One case may reload the page after "try again". The other still needs that link to work at once. | Nothing. |
| `TestFairShares` (f2034088) | Without `-timed` it is weaker: only starving fails it. | The promise check gives `-timed`. |

## Those of model 6

| Test | Finding | Done |
|---|---|---|
| `TestFairShares` | On a crowded machine the time varied from 0.9 to 3.3 times that alone, but the colleague's count only from 46 to 54, in eight runs. | It always fails above 80. |
| The closed boxes' `--pause` (dc65fa2a) | It was raised before the real cause was found. With 10 ms, 180 of 180 boxes passed with three busy processes to a core. | It is 10 ms again. |
| The checker's turn after a setback (4c6d2793) | No record had to be rejected. | Six must be. |
| `TestNoExceptedFaultMakesAHarmOfWhatIsNone` (6980c35a) | One case was pinned to its sound site, since [a real BIND hangs at the other](bugs/denial-hung-at-one-site.md). That left unpinned resolvers untested. | Those must be a `go` without `waits_for_tcp`, and `undecided` with it. |
