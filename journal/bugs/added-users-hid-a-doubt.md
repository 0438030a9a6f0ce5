# Added users hid a later doubt within a grace

Found by: a tester (core). It was in d138f83.

**How it showed.** A real rollover of 10,000 users gained 90,000. Then 2,000 became unknown for two hours after the switch, which the first total would have left `undecided`. No turn was saved, and `revoke` needed no reason. News that they do fail asked for one.

**Cause.** The fewest users that a `go` needs counted the unknown only for the rule with the least margin. For the peak it had only those that are known to fail.

**Fix.** A phase's `limit` has `worst_possible`, and the ledger goes by that. It also counts the worst minute of every lottery, which was lost in the same way.

**Test.** `TestAddedUsersAreMarkedOnceTheyCoverADoubtInAGrace`.

**Cost.** One more field in reports.
