# A postponement that moves the ZSK rolls too needs a reason

Found by: a tester of the clients.

**How it showed.** One amendment put off `revoke` and the rolls around it, from a `go` to a `go`. After the next change, the gate said that it had turned `revoke` into a `go`.

**Cause.** [The search for earlier help](help-before-bad-news.md) joined the old rolls with the new dates of the steps. No order of the amendments gives that plan.

**Fix.** If an amendment moved both steps and ZSKs, faults or outages, an earlier plan is judged with all the new dates, and with all the old.

**Test.** `TestStepsAreNotJudgedAmongTheRollsFromBeforeTheirPostponement`.

**Cost.** The old dates are not tried while only some of the moved steps have been saved.
