# Saved signals were judged only when they were saved

Found by: the developers' list of known gaps, and a lead from reading the code.

**How it showed.** A bank that was registered after its bad signal made no lag. A lag stayed lifted after the observation that lifted it was retracted (late-registration-misses-lag, retracted-look-still-lifts-lag).

**Cause.** A finding and its summary of lacks held only what the population of that moment showed.

**Fix.** Before an irreversible step, the replica compares the saved logs with the present forecast, and the run keeps the names of their tags for that. A lag in either the saved findings or that review is an objection.

**Test.** `TestTheGateFindsEachLag`.

**What failed.** The first fix compared only the days up to the planned date, so an earlier one hid a lag (earlier-planned-date-hides-lag). Later logs are now compared with the forecast for the date performed: `TestLogsFromAfterThePlannedDateCountForALaterStep`.

**Not taken.** Letting the review replace the findings would make every order agree. But an amendment could then lift a lag, which only newer signals may.

**Cost.** The first report of each state at the gate replays the population on the replica, if logs were saved under other inputs.
