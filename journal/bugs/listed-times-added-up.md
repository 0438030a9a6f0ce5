# Times listed with commas or spaces were added up into one

Found by: a tester (clients and connectors).

**How it showed.** The cell `70d, 100d` in `restarts` was one restart on day 170, without a word, and a `no-go` became a `go`. So was `rolls: 30d, 140d` in a plan.

**Cause.** A duration may have commas and spaces between its terms, as in "1 day, 2 hours", and any unit could follow any other.

**Fix.** The units must fall, and a term after a space or comma must be less than one of the unit before it (a second tester found `10w, 100d`). The settings of a custom profile are stored as they were written and are never lists, so they keep the old rule.

**Test.** `TestDurations`.

**Cost.** `30m1h` must be written `1h30m`. A list that is out of order and has falling units, such as `45d, 12h`, still reads as one duration, because it is one.
