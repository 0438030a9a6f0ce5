# `step --seal ""` took the reports as they were

Found by: a tester (operator).

**How it showed.** A script whose variable was unset saved an irreversible step on reports that nobody had read.

**Cause.** An empty flag was the same as none, which stands for the present seal.

**Fix.** It is bad input.

**Test.** `real.txtar`.

**Cost.** None.
