# A play's budget sealed a false no-go

**Found by:** a reading of the admitted limits, and a case for each, and random plays that are cut short.

**How it showed.** 100 ships were on for six hours after a publication. After the play's end all were said to fail, but 98 validated with `--play-all`. Two random cases did the same with slow clocks.

**Cause.** `missed-sightings` was taken for a failure that no drop mends, although a drop moves the hour of a probe. Clocks that jump, and wrong clocks behind two caches, also hang on timers.

**Fix.** None of the three is sure any more. A key is surely missing only if no choice of sightings leaves time for a hold-down. The remaining rules are tested, not proved.

**Test.** `TestADropCanMoveAProbeIntoTheHoursInWhichAResolverIsOn`, `TestNoChainOfCachesSparesASlowClockThatIsSaidToFailAnyway` and case 1501643 of `TestEveryFailureAfterThePlaysEndIsOneOfTheWholePlay`.

**Cost.** More resolvers are `load-not-played` after a play's end.
