# The console headed a real rollover like one of its trials

Found by: a scripted case of the console.

**How it showed.** Once a step was saved, the run had no banner for its forecast, so a no-go that lay ahead could hide behind that of the current phase.

**Cause.** The count of performed steps moved to where the studies could share it, and there it also counts for the rollover itself. The headline still took any count for the sign of a trial. The browser tests looked at a forecast only before the first step.

**Fix.** Only a run that is not the real rollover gets a trial's headlines.

**Test.** `TestTheLoopOnRunningNodes/trials`.

**Cost.** None.
