# One wrong clock opened the gate

Found by: a tester of the operator's tools, with shifted clocks.

**How it showed.** After one write through a replica whose clock was ahead, evidence from the future needed no reason, and a good look lifted a later departure. A slow replica took a real step for a drill's.

**Cause.** An entry's time never goes back, and the guards took it for the clock. A step alone decided whether it was a drill's.

**Fix.** In log format 8, an entry with evidence also keeps its replica's `clock` if that shows less. A step is a drill's only if the step before it is still ahead, as its dry run already had it.

**Test.** The three in `internal/journal/clock_test.go`.

**Cost.** A drill's first step beyond today needs a reason for evidence that was entered early. Evidence that goes through the fast replica itself is still believed.
