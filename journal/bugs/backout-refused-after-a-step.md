# `backout --at` was refused if it had been asked before the latest step

**Found by:** a tester (clients and connectors). d138f83 has it too.

**How it showed.** An operator asked about backing out of the switch on the day before it, recorded the switch, and asked again. That gave exit 3, with advice to choose a new name, for which `backout` has no flag.

**Cause.** The names of its two branches followed from the inputs alone. But a branch shares the steps that are saved, and the journal refuses a name that has branched at another step.

**Fix.** The name covers the number of shared steps.

**Test.** "A question has the same answer after a further step" in `internal/cli/testdata/what-if.txtar`.

**Cost.** Two more runs in the list for such a repeat.
