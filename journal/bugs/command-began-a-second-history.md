# A command began a second history

Found by: tests on real processes.

**How it showed.** With `nodes/` missing, `backup --data --force` founded an empty journal, and replaced the good backup.

**Cause.** The replicas inside a command have no files, so they neither read nor left the mark `founded`.

**Fix.** They use the member's folder too.

**Test.** `TestACommandBeginsNoSecondHistory`.
