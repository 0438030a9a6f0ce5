# A stale state needs a reason if the table of owners gives `updates`

**Found by** a tester who imported pairs of copies of one host with the real program, before and after 894dc401.

**How it showed.** `--owners` said `updates: automatic` at both imports. The second copy's state was three days old. That amendment was not routine, so the revocation needed a reason. Before 894dc401 it needed none.

**Cause.** So that a stale state lifts no later lag, the importer gives the row a candidate with the state's earlier date. It lists `updates` as stated, and the gate then takes the new candidates for the operator's word. That errs to the safe side.

**Still open.** No fix was tried.

**Test.** `TestAStaleStateIsRoutineUnderAnUnchangedTable` is marked as expected to fail.
