# Coasting to a mend at the plan's start passed over a date

**Found by:** repeating the 30,000 fresh cases against the plain scheduler. Four differed. It was never released.

**How it showed.** Each had a resolver that loses packets, and a mend at the plan's very start. Its runs of lost fetches then came at other times, and so did its failures.

**Cause.** A resolver coasts no further than the next date in its state, such as the end of a run of losses. One whose next event of its own is in second 0 had a way out of that function, which left the dates out. That came with a later speed-up, after the last such check.

**Fix.** The dates bound both ways.

**A wrong guess.** That the prelude's shortcut lost the run. Switching that off changed nothing, and switching off the landing before a mend did.

**Test.** `TestCoastingToAMendAtTheStartPassesOverNoDate`.
