# Needless courses made a sound resolver unknown

Found by: a tester of the fix for [lost signals](silent-program-lost-earlier-signals.md).

**How it showed.** A BIND with a sound signal and a dated `edns` became a dnsmasq after seven months. It was `unknown` in every phase.

**Cause.** The signal made a second candidate. Any opaque resolver was taken to lose keys at a restart, so the change of `edns` was tried every 15 days. Each such day was also tried for a new program that began after it. That made 306 courses, of 255.

**Fix.** The candidates and the earlier settings say whether a restart can cost a key. A new program is tried with only the earliest of the days before its own first.

**Test.** `TestASoundSignalBeforeASilentProgramLeavesTheVerdict`.

**A wrong guess.** The two candidates seemed to be the same. But only one has the keys in its state, so both stay.

**Cost.** None. Longer gaps can still pass the limit.
