# A second addition restored nothing

**Found by** tests through the command line.

**How it showed.** A file was added again after its look had been retracted. That was confirmed, and the look stayed lost.

**Cause.** A file counted as a repeat if it had ever been added.

**Fix.** After a change of population with a reason, it counts only if its rows still stand. A first attempt refused every such repeat, also after an unrelated retraction. The second still refused a repeated group, even after mere news, as a comparison with the last release showed. An addition without rows now needs no such check. One that has both a YAML or JSON file and rows is still refused then.

**Tests.** `TestARepeatedAdditionSavesNothingHoweverLate`.
