# Drops hid a withdrawal, and a no-go was told that never came

A key is withdrawn for an hour while its only site is starved. Against the root that drops nothing, everybody sees the gap, restarts the hold-down and fails at the switch. In the play few see it. So progress said "no-go is certain" from 2% to 99% of a run that ended `undecided`, and a play that ended at its budget sealed that no-go.

"Fails anyway" assumed that a drop never helps. The first fix only held back the interim while a withdrawn key had yet to return. [One rule](../failing-anyway.md) has replaced it.

**Tests.** `TestANoGoThatDropsMayAvertIsNotTold`, `TestAPlayThatEndsEarlyBlamesNobodyWhomDropsWouldSpare`.
