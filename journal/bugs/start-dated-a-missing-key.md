# The plan's start dated a missing key

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** Knots with K2 in their image, off from its publication to the switch, validated. With a start 200 days earlier they failed.

**Cause.** Knot forgets a key that is missing for 120 days, and that timer began at the plan's start.

**Fix.** It begins when the published keys first change. That is the kinder reading of an image without a date. `born` gives the other.

We first made such a key unsure for a hold-down. That left Knots `unknown` which validate in the lab. It also showed a second bug: all unsure keys shared one hold-down, so one that was published later became sure too soon. Each now needs its own.

**Test.** `TestTheStartDoesNotDateAKeyThatWasShippedEarly`, `TestEachUnsureKeyNeedsAHoldDownOfItsOwn`.

**Cost.** A Knot without `born` no longer forgets a key while a plan waits over 120 days for its first publication. That stayed a known issue. No verdict or decision may depend on the start, so any doubt would have to hold for a start one day before the publication too. It would then hit every Knot and Unbound that was shipped a key early.

We tried that doubt again once each key had a hold-down of its own. It ends the false `go`, but seven other tests then fail. In six, a resolver that should validate is `unknown`, and the seventh is the 2018 rollover's uptake. So it was not kept. [A narrower one](knot-kept-an-early-key.md) was.
