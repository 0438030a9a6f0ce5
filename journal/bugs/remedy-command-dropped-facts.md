# The command that remedy printed dropped the facts

**Found by** tests through the command line.

**How it showed.** After it, an older update outranked a newer one.

**Cause.** It always passed `--population`, and a written inventory has no dates or sources.

**Fix.** For a real rollover it passes the plan, and adds any new mends from `mends.yaml`.

**Tests.** `TestASeedsRunHasThePastOfItsRecord`.
