# A second addition restored nothing

**Found by** tests through the command line.

**How it showed.** A file was added again after its look had been retracted. That was confirmed, and the look stayed lost.

**Cause.** A file counted as a repeat if it had ever been added.

**Fix.** Only additions since the last change of population with a reason count. An earlier one is refused as a duplicate.

**Tests.** `TestARepeatedAdditionSavesNothingHoweverLate`.
