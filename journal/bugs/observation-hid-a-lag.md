# A later observation, or a longer log, lifted a lag of the signals

Found by: a tester (operator's tools). Both were in d138f83.

**How it showed.** Signals showed 20% where the forecast had 100%, so `revoke` needed a reason. After an inventory that only confirmed the forecast, the same log was "no lag", and lifted its own finding. And a day that lagged in a log of its own did not in a log of the month, which then lifted the lag too.

**Cause.** Every day before a resolver's last observation was forecast as 0% to 100%. And any day without an alarm counted as good news, although the alarm's test grows stricter with the length of the log.

**Fix.** Before an observation, the low end of the forecast is what the resolver is simulated to hold, and the high end is widened only where its evidence leaves that open. A day that neither lags nor is good news is `inconclusive` for that key, and lifts nothing.

**Tests.** `TestALaterObservationHidesNoLag`, `TestOnlyBetterNewsLiftsALag`.

**What else was tried.** Leaving such a key out of the finding's `keys` needs no new field, but a log could then have no finding to save. That no signals short of a range's top should lift a lag would have shut the gate for good on any fleet with a few opaque resolvers, so this holds only where most are in doubt.

**A tester of the fix found** that a long log with daily noise still had a lucky day that lifted the lag, and that naming one more key could too. The last finding with enough sources now decides, and a day's test no longer depends on the keys. (Letting a later day of the same log spoil an earlier one failed both ways: a lucky day that was saved at once stayed, and 20 sources undid 28,000.) A partial last day also kept 28 good ones from lifting a lag, so the last full day is saved with it. An inconclusive last day still lifts nothing, as it would lag in a log of its own.

**Cost.** A finding has a new field, within log format 4. About one healthy day in a hundred is inconclusive.
