# A second person

**Problem.** Any operator could revoke a key in the real record alone, and delete a colleague's rehearsal.

| Question | Options | Chosen, and why |
|---|---|---|
| Who checks? | The service, or the ledger | The ledger. An amendment or a revocation can come between a check and the write, and only the ledger sees one order. |
| What is approved? | The step, or the seal and reason | The seal and the reason. Otherwise a colleague's consent to a `go` would cover an override of a `no-go`. |
| What ends an approval? | A changed seal, or any amendment | Any amendment. One that goes there and back leaves the same seal. |
| Where is it kept? | A field of the run, or entries | Entries, from which the standing ones are derived. So an auditor can tell who approved. |
| What may a planner do? | A list of routes, or a rule in the ledger | The ledger. Whose run a name stands for can change while a command is on its way. |

Two things were easy to get wrong. The ledger takes equal writes for copies of each other, so an approval's intent includes its sender. And searches keep their result beside the run, which a planner may not do on a real rollover: the search then succeeds, and keeps nothing.

**Limit.** The holder of the authority can issue a second operator. Approvals separate operators from each other, not from the authority.
