# Bad signatures that span the plan's start failed no default resolver

Found by: a tester (the last fixes). [An earlier fix](start-of-plan-changed-verdicts.md) had caused it.

**How it showed.** Bad signatures began 20 hours before the start, and lasted 40. None of 200 resolvers failed, and the plan was a `go`. With an earlier start, 131 did.

**Cause.** The past gave a resolver the sound set that it still held, but dated that by its last probe, which the fault had failed. The set's true end was put back only after an outage.

**Fix.** It is put back whenever the probes have been failing. Both starts now have 131.

**Test.** `TestProbesThatFailBeforeTheStartRenewNoSet`.

**Cost.** None.
