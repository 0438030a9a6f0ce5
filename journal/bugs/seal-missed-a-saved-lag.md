# `--seal` did not notice a lag that a colleague had saved

Found by: a tester (operator's tools).

**How it showed.** An operator read the report, and a colleague then saved a lag. The step was saved with the old seal and a reason that was written for something else.

**Cause.** The seal hashed only the phases' reports.

**Fix.** It also hashes the entry of a real rollover's last lag. Commands up to format 3 note none, so they replay as before. Good news leaves the seal alone.

**What the first fix broke.** A tester (the gate) found that readers got the old seal after a checkpoint, so that a valid step was refused. The hash was not in the part of the record that they decode. It also missed a lag that an inconclusive log brought back.

**What both missed.** A tester (operator's tools) saved a lag when there was good news of a later day already. The gate counts such a lag for a step between the two, but the seal followed only the standing of all days. It now also follows the standing on the day of each new entry.

**Tests.** `TestTheSealCoversALag`, `TestTheSealCoversALagThatOnlyLaterNewsLifts`.

**Cost.** The report must be read again after a lag.
