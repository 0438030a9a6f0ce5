# A signal went to one of two rows

**Found by** following up [the ids that count as others](../trying-the-last-fixes.md#what-held).

**How it showed.** `192.0.2.0/24` had a third of the users. A routine update added `192.0.2.7/24`, with one. An imported signal of `192.0.2.9` that lacked K2 then went to the small row alone, and `revoke` needed no reason. Without that row, the switch was `undecided`.

**Cause.** Both rows are the source's prefix, and the one that was visited last took the signal.

**Fix.** An imported signal that fits two rows is refused, with both ids. A row with the source's own address still outranks every prefix.

**Rejected.** Giving the signal to both: one that shows the key would vouch for a host that never sent it. Making the two ids one: they may be two hosts of one network.

**Not changed.** Any other row for `192.0.2.7/24` is a newcomer beside `192.0.2.0/24`, and `amend` says that it adds one.

**Test.** `TestASignalThatFitsTwoRowsGoesToNeither`.
