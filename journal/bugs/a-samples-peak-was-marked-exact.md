# A sample's peak was marked exact

**Found by** [a reading of the manual](../manual.md#ten-questions).

**How it showed.** 3,000 of two million resolvers restart in one second, at a site with room. With and without `--play-all`, `peak` was 2,672 and `peak_exact` was set. 3,037 came. No verdict rests on it, and `needed` allows for the sample.

**Cause.** The field meant "that of a second in a burst, and no mean", whoever had been counted. But the command and the console showed such a figure without their "~" and "about".

**Fix.** It is set only if every query of that second was counted: by a census of everybody against the real shares, or by the play in an overloaded second. A sample's burst keeps its figure and its time, as an estimate.

**The same mistake** marked three other peaks exact: that of a census without drops which stands in after a drop, the mean of a day that replaces a lower peak, and any in a phase that was not played to its end.

**Not built.** An exact peak for a large population's calm seconds under `--play-all`. The play reads only the seconds with drops, so that takes a second census of everybody.

**Test.** `TestAPeakThatIsMarkedExactIsThatOfThePlainScheduler`.
