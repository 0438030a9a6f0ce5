# Drops hid a withdrawal, and a no-go was told that never came

A key is withdrawn for two hours while its only site is starved. Against the root that drops nothing, everybody sees the gap, restarts the hold-down and fails at the switch. In the play few see it. So progress said "no-go is certain" from 2% to 99% of a run that ended `undecided`.

"Fails anyway" assumes that a drop never helps. It does help where it hides something that the zone later takes back.

**Mended:** an interim ends before a no-go in unplayed time, while a withdrawn key has yet to return at every site (`TestANoGoThatDropsMayAvertIsNotTold`).

**Open:** a play that ends at its budget before the return still seals those failures (`TestAPlayThatEndsEarlyBlamesNobodyWhomDropsWouldSpare`). Such a run can be no `go` in any case. Playing on until the return was not chosen, since an earlier phase's result would then depend on later steps, which are not in its key. The better rule is for the account: a failure after an unplayed withdrawal is `load-not-played` if the resolver's hold-down restarted in it. Whether drops can help in other ways, such as by hiding a revocation, was not examined.
