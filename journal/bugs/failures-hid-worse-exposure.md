# Failures hid a worse exposure

Found by: a tester who swept the dates of an emergency plan on the real program (failures-hide-worse-exposure).

**How it showed.** The reason named a limit that was broken by 50 users, where `users_exposed` was broken by 6,050. So the date that left the most exposed looked best.

**Cause.** `judgeExposure` gave way to any `no-go`.

**Fix.** The graver outcome wins, and among equals the lower margin.

**Test.** `TestTheLimitThatIsBrokenMostIsNamed`.

**Cost.** None.
