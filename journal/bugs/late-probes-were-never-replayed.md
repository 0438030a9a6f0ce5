# Late probes were never replayed

**Found by:** a test against real resolvers.

**How it showed.** An Unbound with all the users restarted 23h25m before three hours of bad signatures. Every seed was a `go`, but 6 of 48 real ones failed.

**Cause.** The model draws only the first probe's jitter, and the later ones keep the mean interval. The replays only shortened that, although half of the real intervals are longer.

**Fix.** A further series of replays lessens the jitter by a drawn share, so that the interval lies between the mean and the whole. We did not take the jitter out of the hastened series, because that would also turn off its races and its retries at random.

**Test.** The Unbounds of `TestNoGoRestsOnTheHourOfOneResolversFetch`.

**Cost.** Half as many replays again for a large Unbound. Real jitters average out and these do not, so days after a restart a `go` can be `undecided` for a risk under 1%. No record changes.
