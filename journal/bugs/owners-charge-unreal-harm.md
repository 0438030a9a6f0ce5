# `owners` charged for a risk that the run shows to have passed

Found by: the review of d138f83.

**How it showed.** An owner who installed the key the day before the switch was ranked first. In the walk of `docs/guides/record.md` the bank had 3 million user-days for half a day's failure, its story said "recovers" where nobody knew, and the text called the switch failed where it is undecided.

**Cause.** A risk at the end of any phase counted for the rest of the plan. A story took every failure that was not certain at a phase's end for a recovery.

**Fix.** A risk is dropped once a later phase has a verdict, and the resolver has the key or the signer is gone. A story says "then unknown". The walk shows all three answers, so its test holds them.

**Tests.** `TestARiskCountsOnlyWhileItsOutcomeIsNotShown`, "doubt is no recovery" in `TestInBrowser`, and `TestTutorialOfTheRecordPrintsWhatItShows`.

**Cost.** None.
