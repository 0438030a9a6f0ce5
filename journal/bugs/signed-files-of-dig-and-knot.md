# `check --against` misread what dig and Knot write

Found by: tests with public captures and specifications.

**How it showed.** A transfer with TSIG was refused. The slots of Knot's signed key response were merged into one set that was too large.

**Cause.** Whatever was not XML was one zone, and every record in it had to parse.

**Fix.** Records other than the key set's are read as text. Knot's slots are split at their comments.

**Test.** `TestSignedSetsAsToolsWriteThem`.

**Cost.** None.
