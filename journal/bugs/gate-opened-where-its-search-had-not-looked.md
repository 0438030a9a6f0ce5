# The gate opened wherever its search had not looked

Found by: trying the last fixes of the gate from other sides, in ten ways.

**How it showed.** An amendment made up for bad news that came later, and `revoke` was saved without a reason. It took a
change to a group among over 65,536 resolvers, more capacity among over 4,096, fifteen larger updates, a retraction before
the users were raised, an added step, a smaller key, a cache left without clients, new caches in a pool, a cache that left
its pool, or a ZSK roll that moved with a step that was then saved.

**Cause.** The gate judged the record again without each amendment. It could undo only some kinds of change, within bounds
on resolvers, amendments and plays, and said nothing about the rest.

**Fix.** [An amendment is routine, or it needs a reason](../routine-amendments.md). The search is deleted.

**Tests.** `test/gate` draws amendments from every field of the schemas. `TestWhatIsRoutineTurnsOnWhatTheRecordHad`,
`TestAnAmendmentThatNobodyClassedNeedsAReasonAtTheNextIrreversibleStep`,
`TestAnEarlierReleasesAmendmentIsRoutineOnlyIfItsEntryShowsThat` and `TestTheMoveToANewModelIsRoutine` have the edges.

**Wrong guess.** That a bounded search plus an admitted bound was safe enough. A record takes an update every day, so it
outgrew the bound of 16 amendments in its third week.
