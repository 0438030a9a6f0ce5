# The image's keys were trusted beside the stored state

**Found by:** the review of d138f83.

**How it showed.** A BIND, Unbound or Knot with K2 in its image validated after the switch, although its state lacked K2
or had it pending. `learned` on fixed anchors was ignored, and a date on an image stored keys that no program can have stored.

**Cause.** The store was seeded from the image, and `learned` only added to it. The lab wrote its state files the same way.

**Fix.** `Resolver.takeObserved` is the one place where an observation becomes a state, before the start or after it.
Accepted keys replace the image. Fixed anchors are those in both. An image alone is stored only as far as the program
would have done at its first start, or has learned since. The lab writes its state from `learned` alone.

**Tests.** `state-outranks-image` and `dated-image-is-not-stored` in `test/scenarios/testdata/rules`.

**What was guessed wrong.** The first plan took every `learned` for the whole state. Rows from signals have an empty one,
or only pending keys, beside `anchors`. So a list without an accepted key leaves the image to say what is trusted.

**Cost.** A row that lists only K2 in `learned` and relied on the default image for K1 must now list both.
