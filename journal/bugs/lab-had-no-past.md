# The lab could not show the model wrong about dates, evidence or mends

**Found by:** the review of d138f83.

**How it showed.** The lab missed no failure, while 16 false `validates` lay outside its generator. After their repair it still
played nothing before the plan's start, no mend and no dated observation, and drew none of these: a cache that keeps an expired
set, systemd-resolved as a cache, ten anchors, or a clock that is wrong for part of each signing cycle.

**Cause.** A trial began an hour before the start, from a state that a formula had made up. That formula merged the image into the state.

**Fix.** A trial begins at the first date in its inputs, and the formula is gone (`rig/life.go`). The generator draws all of the above.

**Tests.** `datedSituations` and `TestScenariosDrawEverySituation` in `internal/lab`.

**What was guessed wrong.** Twice the lab gave the program other anchors than the population described. A dated image says what an
automatic resolver trusts, so it is drawn only from before the new key's publication. A state without a date does not outrank an
earlier mend, which showed as a missed failure (`unbound-55` of seed 803, Debian 13).

**Cost.** A trial takes as much longer as its past lasts. The same seed gives other scenarios than before.
