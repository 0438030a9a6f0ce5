# A finding or a study over HTTP was refused for every real rollover

Found by: the case `finding-loses-note`.

**How it showed.** Status 409, "has been amended since", for `inputs` with the four fields that the manual lists. The fault test passed, since a rival's amendment excuses that refusal.

**Cause.** A run's inputs gained `no_budget` and its like. Only steps and amendments left them out of the comparison.

**Fix.** `Inputs.Names` is the one comparison for all requests.

**Test.** `TestARequestNamesARunsInputsWithoutItsEffort`.

**Cost.** None.
