# Later evidence cleared the time before it

**Found by** a review, with a random test that compares the verdicts before and after true evidence.

**How it showed.** A row says `validation: off` without a date, and the resolver fails in every phase. A row of June says `enforcing`, and it validated from January. A later capture with other estimates of `restarts`, `site`, `mtu` or `max_ttl` erased a failure in the same way. A second copy of an Unbound's state stopped its probes up to that copy, so that it missed 14 hours of bad signatures. In 80 random plans, 13,608 verdicts were cleared.

**Cause.** The past was simulated from the latest row and the next look, so each rule had to remember not to clear it.

**Fix.** [A forecast keeps its veto](../forecasts-keep-their-veto.md), and an undated value that a dated one replaces counts from the plan's start.

**Test.** `TestLaterEvidenceClearsNoEarlierPhase`. Without the fix, its 12 plans have 1,478 cleared verdicts, 245 of them by captures.

**Cost.** More verdicts are `unknown` after a wrong registered setting or an unread copy, and each date with news adds a simulation up to that date.
