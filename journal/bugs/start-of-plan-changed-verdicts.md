# Moving a plan's start turned failures into a go

**Found by:** the review of d138f83.

**How it showed.** An install before the start reached the stored state. A mend of the day before had held for ever.
A resolver learned while it was off. A mend's early install was dropped, and so was `published_since` for a signer.

**Cause.** Whatever was dated before the start was folded into the behaviour, and a formula guessed what had been learned.

**Fix.** The dates stay, and `resolver/recall.go` takes the anchors through them with the ordinary rules: births, restarts,
outages, installs, mends, observations, the root's faults, the resolver's path and clock, and the gaps of its caches.
A signer that is newer than another keeps its date, and is not in the default image.

**Tests.** `TestMovingTheStartChangesNoVerdict` compares random dated lives under two starts. `dated-before-the-start` and
`new-signer` in `test/scenarios/testdata/rules` give the verdicts.

**What failed.** The property test found four faults in the first attempt: an install before the observation of an unborn
resolver, a cache's lag, the size of the set before a key appeared, and a mend in the second of a start. It also
showed that a mend did not wake an anchor helper that had had nothing to do. It keeps steps a
day from other dates, because a start in the very second of a step races with a cache of random age.

**Cost.** A state that has always been read-only no longer holds keys that were published before the start.
Anchors that do not verify are still repaired or replaced only from the start on, which errs towards failure.
