# A wrong date hid a promised install, also after it was corrected

Found by: a tester (operator's tools).

**How it showed.** A step or an observation was entered for 5 October in place of 10 May. An install that was then promised for August looked past. The date was corrected, and `revoke` needed no reason.

**Cause.** Whether an install is a promise was decided once, when it was entered.

**Fix.** A correction, or an amendment that takes back or drops any evidence, goes through the amendments since the last irreversible step again. An install was past only if a step, or evidence of that time, is no earlier than it, as every later amendment has dated them.

**Test.** `TestACorrectedDateUncoversThePromiseThatItHid`.

**What failed.** The first fix lowered the old present to the run's latest evidence, and looked again only when that fell. A tester hid the promise with true evidence that came in between. The second let corrected evidence show nothing, and dropped the test's case against that. A tester then made a promise of a past install by correcting a date by one day, and hid another by dropping the row. If a wrong date is replaced by one that is also after the install, it counts as that observation's date, since nothing tells it from a newer one.
That leaves a tester's case of 5 October replaced by 1 September without a reason, on purpose: the record as corrected was past the install. Had the wrong date been entered before its day, the install would have been a promise at once.

**Cost.** Such a write compares each pair of those populations again. The evidence of a resolver that is dropped shows nothing.
