# A late deletion of a sweep took newer runs of the same names

Found by: the review of d138f83.

**How it showed.** A deletion that was held up arrived after the sweep had been deleted and made anew, and removed the new runs. It could also remove a run and leave its seed's run, which nobody could then delete.

**Cause.** The ledger looked for the command's own name among the later deletions, and not for the runs that it lists.

**Fix.** From format 4, a deletion or cancellation is refused if a run or sweep that it names was deleted after it began, and the name is in use again. A deletion notes the sweeps that it ends, since a new sweep's runs may have other names. A seed's run that has lost its own run can be deleted. Refusing whenever any listed run was deleted would be simpler, but would refuse a sweep that has only lost one run.

**Test.** `TestALateWriteSparesANewSweepOfTheSameName`, `TestASeedThatHasLostItsRunCanBeDeleted`.

**Cost.** Log format 4.
