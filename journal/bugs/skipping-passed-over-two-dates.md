# Skipping passed over two dates

**Found by:** the comparison with the plain scheduler, in cases 60002935 and 60014274 of 20,000.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| 60002935 | An owner's repair, due in the plan's first second, came hours late. | A Shape takes a date of 0 for one that is not set, so an edge dropped its timer. Such dates arise since the past is simulated. | A resolver has no Shape while such a date is next. |
| 60014274 | An observation took effect late, under overload. | A Runner that took a single restart ran on to the next other event, and did not count observations among those. | It counts them. |

**Test.** `TestSkippingPassesOverNoDate` in `internal/sim/fastforward`.

**Cost.** Not measured.
