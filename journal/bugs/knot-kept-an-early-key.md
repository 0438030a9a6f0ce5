# A Knot kept a key that was shipped long before its publication

**Found by:** [the fix](start-dated-a-missing-key.md) that stopped the plan's start from dating a missing key, as its cost.

**How it showed.** A Knot without `born` had K2 in its image 200 days before the publication, and was off until the switch. The run was a `go`, although a real Knot forgets the key after 120 days.

**Cause.** Nothing says since when it has had the key, and the model took the kindest date. An observation before the publication began those 120 days again, too.

**Fix.** Such a key is unsure until a hold-down has run, if the program forgets it within a year. The earlier attempt had no such bound, so it also doubted every Unbound, which waits 366 days. A year is twice the public root's lead with 38696, from July 2024 to January 2025.

**Cost.** A Knot with an early key is `unknown` where it could not have learned that key: after a short overlap, or if it was off. That holds even if the plan starts a day before the publication, since the start may change no verdict. `TestTheStartDoesNotDateAKeyThatWasShippedEarly` and the scenario `dated-image-is-not-stored` expected `validates` there, and now expect `unknown`.

An outside check of forwarders expects `validates` too, for a Knot without `born` whose key signs two days after its publication. We hold that to be wrong. Its verdict must be the same with a start 130 days earlier, and the lab's Knot then fails: see the situation "has had K2 for 130 days at its publication". With `born: 0s` the check passes.

**A second look.** Somebody who had not written the fix ran that check's own plan and Knot in the lab, behind its sound cache, with a checkpoint after the switch. Only the start was moved, by whole signing cycles.

| Start | Knot 5.6 and 5.7 after the switch | Model 6 |
|---|---|---|
| 1 day before the publication | validate | `validates` |
| 111 days | validate | `validates` |
| 131 days | fail to the end | `validates`, and the checkpoint is a `go` |

The three must have the same records, so only `unknown` is right for all. Without the start, this Knot differs from that of our test only in its short overlap, and in not being off. Excusing either brings back the last row. `check` does find an error in a short overlap, but that makes only the switch `undecided`, and the phases after it would be a false `go`. So the fix stays.

**Afterwards.** The bound of a year left [the same false `go` for Unbound](unbound-kept-an-early-key.md), and is gone.

**Tests.** `TestAProgramMayForgetAKeyBeforeTheFirstPublication`, and those above.
