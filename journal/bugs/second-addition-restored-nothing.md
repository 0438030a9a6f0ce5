# A second addition restored nothing

**Found by** tests through the command line.

**How it showed.** A file was added again after its look had been retracted. That was confirmed, and the look stayed lost.

**Cause.** A file counted as a repeat if it had ever been added.

**Fix.** After a change of population with a reason, it counts only if its rows still stand. A first attempt refused every such repeat, also after an unrelated retraction. That of a file of groups is still refused then.

**Tests.** `TestARepeatedAdditionSavesNothingHoweverLate`.
