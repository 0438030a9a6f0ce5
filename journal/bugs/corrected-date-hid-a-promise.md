# A wrong date hid a promised install, also after it was corrected

Found by: a tester (operator's tools).

**How it showed.** A step or an observation was entered for 5 October in place of 10 May. An install that was then promised for August looked past. The date was corrected, and `revoke` needed no reason.

**Cause.** Whether an install is a promise was decided once, when it was entered.

**Fix.** A correction, or an amendment that takes any row's date back, goes through the amendments since the last irreversible step again. An install was past only if a step, as it is now dated, or evidence of that time which still stands, was no earlier.

**Test.** `TestACorrectedDateUncoversThePromiseThatItHid`.

**What failed.** The first fix lowered the old present to the run's latest evidence, and looked again only when that fell. A tester of it hid the promise with true evidence that came in between. It also took an install of the first inventory for a promise.

**Cost.** Such a write compares each pair of those populations again. Evidence that is taken back shows nothing, even if its new date is also after the install.
