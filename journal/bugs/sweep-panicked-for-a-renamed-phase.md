# `sweep --phase` panicked if a variant lacked that phase

**Found by:** a tester (clients and connectors). d138f83 has it too.

**How it showed.** `--vary steps.switch.id=a,b --phase a` rehearsed both, and then panicked.

**Cause.** The phase was looked up only in the first variant.

**Fix.** Every variant must have it, or the command exits 2 before it rehearses.

**Test.** That command in `internal/cli/testdata/sweep.txtar`.

**Cost.** None.
