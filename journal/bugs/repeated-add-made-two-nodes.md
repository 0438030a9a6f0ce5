# A repeated `cluster add` made two nodes

Found by: reading the manual, and a test on real processes.

**How it showed.** After exit code 4, the repeat of an `add` without an address added a second node.

**Cause.** An addition was known by its address, and each try chose another.

**Fix.** The folder keeps the chosen address until the outcome has been told.

**Test.** `TestARepeatedAdditionIsTheSameOne`.

**Cost.** None.
