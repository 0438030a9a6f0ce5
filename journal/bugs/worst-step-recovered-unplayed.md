# The worst step was not the one in which everybody failed

Found by: [a reading of the manual](../manual.md#ten-questions), on the example of a play that ends early.

**How it showed.** 5,200 resolvers failed of overload in `publish`, and the play ended there. The report said "The worst step is switch, with 0 resolvers newly failing", and led to that phase, in which 100 were sure to fail. The decision and its reason were right.

**Cause.** `Report.Worst` prefers failures that last, by `failing_at_end`. After the play's end that counts only what is sure, so all 5,200 seemed to have recovered.

**Fix.** In a phase that was not played to its end, nobody counts as recovering. The command's headline and its next steps, and the close-up of the HTML record, all ask `Report.Worst`.

**Also.** For a plan without limits, the console and the HTML chose by a rule of their own, the most users affected, and so could name another step than the command. They now ask `Report.Worst`, which took over their preference for a phase in which any users fail. Where nobody fails newly, the headline counts those still failing. A sweep names no worst step: it takes each figure from the phase in which it is largest.

**Tests.** `TestNobodyRecoversForTheWorstStepAfterThePlaysEnd`, `TestTheWorstStepIsOneInWhichUsersFail`, `TestNothingTellsOfTimeThatWasNotPlayed`.
