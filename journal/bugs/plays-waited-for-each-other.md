# Plays waited for each other

Found by: the fault test `TestCrowds`, which ran out of time in some runs and took 43 seconds in others.

**How it showed.** Eight plays of two seconds each, on workers of 160 MiB, made no progress for two minutes after a change of leader.

**Cause.** A dump of each guard's line showed three waits for nothing.

- A cue that was interrupted for memory waited for its turn, but still counted as running. Beside a colleague's job it paused the very play that it waited for, for ever.
- A play whose leader could not dismiss it kept the front of the line for 20 seconds. Live plays expired meanwhile on other workers.
- A play's held place kept the urgency of its casting, so two workers could line plays up differently.

**Fix.** An interrupted cue pauses nobody. A job that has only held memory for a second lets others try beside it, and they are still the ones to give way. A held place follows the urgency of its cues.

**Wrong guesses.** The smaller rations of a troupe without room, and the guard's new pause while it judges. One play alone took 49 exchanges, against 47 before those changes.

**Cost.** A job that does not fit beside a resting one tries in vain once a second, in an otherwise idle process.

**Tests.** `TestAnInterruptedCueDoesNotPauseTheWorkThatItWaitsFor`, `TestAJobThatOnlyRestsHoldsUpNoneThatFitsBesideIt`, `TestAHeldPlaceFollowsItsJobsUrgency`.
