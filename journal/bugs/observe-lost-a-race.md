# `observe` exited 4 if a colleague moved a date meanwhile

Found by: a tester (core).

**How it showed.** "Run real changed while it was being read", in 8 of 141 commands on a healthy cluster.

**Cause.** It started again only after a refusal, and only with `--save`.

**Fix.** It starts again whenever an amendment has overtaken it, and waits for reports that are being computed. At first it did not wait without `--save`, and a tester then got exit 2, which blamed the log.

**Tests.** `TestSignalsAreComparedAgainIfTheRunChangesWhileItIsRead`, `TestSignalsWaitForReportsThatAreBeingComputed`.

**Cost.** Without `--save` it no longer answers from the part of a run that is ready.
