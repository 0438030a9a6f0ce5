# A dry run mixed two states

Found by: a check of the promises, and tests of the API, on real processes.

**How it showed.** While a colleague saved logs, a dry run that named no seal was refused for "another seal", or passed and listed an objection. With `since`, it described a later run of the same name. An amendment that raced a deletion said that the journal "holds nothing with the hash".

**Cause.** The command read the seal, the ledger tried the step, and the service read the objections, each from the state of its moment. Only real writes went through the check of `since`. A missing input was passed on without another look at its run.

**Fix.** A dry run is tried again unless its run has the same head at the end as at the start. The read with which every step, amendment and branch begins heeds `since`, and is repeated after a refusal, so that a deletion is named. A command does the same for any run that it has read. It fetches the seal anew if it named none and lost a race.

**Kept on purpose.** A real step with a `--reason` is not sent again. Its forecast may take minutes, and the reason would then answer objections that arose after it was written.

**Tests.** `TestADryRunThatPassesListsNoLaterObjection` puts a colleague's write between each two reads in turn. `TestNoRequestReachesALaterRunOfTheSameName`, `TestARequestThatADeletionOvertakesNamesIt`, `TestOnlyASealOrAReasonTiesAStepToAnEarlierState` and `TestWhatADeletionTookAwayIsBlamedOnIt`.

**Cost.** Two more reads for a dry run, and one for a refusal. A dry run does not end while its run changes faster than it can be tried.
