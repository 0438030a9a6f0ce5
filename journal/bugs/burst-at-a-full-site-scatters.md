# With exact timers at a full site, the seconds of failure were 11 to 40 times too low

Found by: the review of d138f83.

**How it showed.** A fleet restarted at a site that a flood already filled. Its records had 3.5 million seconds of overload for a played 40 million, and in a larger case 0.45 billion for 18.8.

**Cause.** A pause stays exact after a burst, and is drawn in lasting overload. The resolver looked at the second in which its last try ended, when the burst was over and the flood's lasting overload was back. So the losers scattered into the gaps, while the solver kept them in step.

**Fix.** A pause is drawn only if the fetch both began and ended in lasting overload. The two cases now have 39.8 million and 18.85 billion seconds.

**Test.** The staged case "losers come back in step to a site that is full anyway", in `TestRuleAgreesWithPlayingEveryQuery`.

**Without any burst.** Where a site stays overloaded, exact timers gather into clumps by chance. The solver follows even amounts, in which nothing gathers. The error has no bound: 21,000 resolvers at two sites that can serve 24,000 fail for 1.9 million seconds when played, and for almost none by the solver's shares. The manual had said four times.

Two tries within the solver failed. With 2,200, 2,500, 3,000 and 4,000 resolvers on sites that can serve 2,400, the records have 0.56, 0.34, 0.93 and 1.01 of the played harm. So it is the edge of overload that errs: played, the load swings between 20 and 45 a second in waves of 34 seconds, the sites idle in the troughs, and 6% fewer answers triple the harm.
- Exact pauses in the solver and the resolvers moved none of those figures by more than 1%.
- More variance for the retries of exact timers fitted one layout of sites at a time. Sixteen times as much gave 1.07 in place of 0.34, but 1.47 in place of 0.56. For two equal sites it left 0.07 in place of 0.03, and one site alone was already right or too gloomy.

**Second fix.** Where it is affordable, a play measures the shares. It begins with the resolvers as the solver's shares left them, and goes by their own draws. So they fare the same when they are replayed alone, and the records, `explain` and the phases' keys work as before. The evidence has the figures. These were tried on the way:
- Each second's served over offered, from a play with its own draws, was within 5% of the play in most layouts. But at a site of one query a second it had 0.25 of the harm, where the solver had 0.64. A resolver that is drawn again does not add itself to its second.
- A truncated reply has one lot for the product of two shares. Rounded the wrong way, it flipped up to 2% of the tries, and the records were a quarter too gloomy. The later draws of a second were suspected first, wrongly.
- With loss, measured shares alone gave 0.45 where the solver gave 0.61. So against them, loss and drops combine as in the play.
- A tester found that candidates and many phases took it far past its budget. Each candidate now counts, and it keeps no records.
- Measuring only where the solver expects a whole fetch to fail missed the case of 21,000 above. Tries that are merely held up start the clumps.

**Its tests.** `TestRecordsOfLastingOverloadWithExactTimersAgreeWithPlaying`, and `measure_test.go` in `internal/sim/engine`. Two staged cases lost their allowances. `TestANoGoThatPlayingDoesNotShowIsUndecided` and `TestFiguresThatPlayingContradictsSaySo` need records that are wrong, so their resolvers now pause for 59 seconds, with limits to match.

**A case that now disagrees.** The review's `lossy-retries` wants a worst minute of 1.1% to 4.3%, from a play that did not yet combine loss and drops. Today's play has 15.6%, and 3.3% with that rule taken out. The records had 1.6%, and now have 15.3%.
A tester wrote a simulation of its own, in which each try must survive both. With the model's rule for a busy resolver's extra queries it gave 15.4% to 17.5%, and 2.8% to 3.0% without combining them. Four other rules for those queries gave from 0.1% to 96%, and none was in the case's range. So the figure hangs on that rule, but the range is wrong for any of them.

**What is left.** A run of over 50,000 resolvers, or a phase of over 20 million events, still has the solver's shares. No `go` rests on such records, and the report marks them. `TestRecordsOfLastingOverloadTooLargeToMeasureAgreeWithPlaying` shows it, as a known issue.
The limits could be raised, at about 5 KB a resolver and a second for every 3 million events, on the leader alone. No fix is known that does without a play.

**Cost.** Other records in model 4, and a second form of stored shares. A run that is measured takes up to about 7 more seconds of one core and a budget of 256 MiB, even without limits: 48,000 resolvers went from 0.3 s and 37 MB to 6.7 s and 330 MB. No example is measured, and none of the fault tests' inputs that were tried.
Measured records are one lottery's, so a plan that chance decides can be a `no-go` where it was `undecided`. In 1,000 random inputs, 2 of 598 that were a `go` in a third lottery became one. There was no false `go`.

**Closed in model 5.** The solver is gone, and with it this fault and its test. Records now come from playing every query, which the tests of `internal/sim/play` hold to the plain scheduler.
