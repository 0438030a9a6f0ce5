# An amendment's own reason answered for the users that it took

Found by: looking for a turn that a moved date could hide, once setbacks were no longer remembered.

**How it showed.** The switch was a `no-go` because of a bank. It was put off, the bank's users were cut from 100 to 1 with
`--reason recount`, and it was moved back. `revoke` then needed no reason. Nor did it if the cut came before the bank was
seen without K2. In the other order, the cut is a turn.

**Cause.** A fall of users that came with any reason was left out of the most that a resolver has had. But that reason was
given before anybody could see the objection, and every cut of over a tenth must have one.

**Fix.** Users count at their most until an irreversible step gives a reason, as the limits and the end do. A recount still
costs nothing unless a `go` needs it.

**Tests.** `TestAnAmendmentsOwnReasonDoesNotAnswerForLostUsers`. The oracle of `TestTheGateCountsTheHarmedAtTheirMostUsers`
no longer forgets a fall that has a reason.
