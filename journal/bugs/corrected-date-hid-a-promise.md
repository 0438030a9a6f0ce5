# A wrong date hid a promised install, also after it was corrected

Found by: a tester (operator's tools).

**How it showed.** A step or an observation was entered for 5 October in place of 10 May. An install that was then promised for August looked past. The date was corrected, and `revoke` needed no reason.

**Cause.** Whether an install is a promise was decided once, when it was entered.

**Fix.** A correction or an amendment that takes a date back goes through the amendments since the last irreversible step again, with the dates as they now stand. An install that its own row's evidence had covered counts as new when that evidence is taken back.

**Test.** `TestACorrectedDateUncoversThePromiseThatItHid`.

**Cost.** Such a write compares each pair of those populations again. Dropping the resolver that was seen last also takes a date back, and can so call for a reason.
