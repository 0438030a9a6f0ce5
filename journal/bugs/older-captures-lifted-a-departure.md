# Older captures lifted a departure

Found by: a check of clients' records against the promises.

**How it showed.** Captures of March, saved late, lifted a departure of April (older-captures-lift-departure).

**Cause.** The run kept one look for each subject, and any departure replaced it.

**Fix.** The departures follow from all looks and their own times. Captures that were weighed by an earlier population are weighed again.

**Test.** `TestLooksGiveTheSameObjectionsInAnyOrder`.
