# `observe --save` left out a log's last days, and saved the older good news

**Found by:** two testers (clients and connectors; operator's tools). d138f83 has it too.

**How it showed.** `revoke` slipped past its planned date, or no worker was up after a step. A log that lagged only in its last days was saved as "do not lag", with exit 0, and `revoke` needed no reason.

**Cause.** The comparison ends with the last sealed phase. Later days were counted as left out, and the rest was saved.

**Fix.** With `--save`, a log with a later day is refused, and the message names the way forward: save or move the next step, put off the `end`, start workers, or resume the run. The day for which the next step is planned is now compared even if the step is at midnight, as it was for any other hour. Otherwise each log with the morning of a ceremony would need an amendment.

**Not chosen.** Comparing the later days with a prolonged phase. Nothing tells a step that has slipped from one that was performed and is not yet saved, and the root's load on those days has not been computed.

**Guessed wrong.** That every such log should be refused. A lag in its older days was then lost, and the advice to save the step first led through an open gate, as a tester of the fix showed. Saving only a lag that stood at the end still lost one that was lifted after the step's real date, as the next tester showed. Every day that lags is saved, no other is, and the command exits 4.

**Tests.** "A lag is saved although the log goes on for too long" and "No good news is saved without the log's last days" in `internal/cli/testdata/record.txtar`, and `TestNoGoodNewsIsSavedWithoutTheReportsOfItsLastDays`.

**Cost.** An amendment before saving a log that outruns the plan's dates. A refused log leaves no trace in the journal, so the gate is as it was without that log.
