# Whether `step` waits at a closed gate

**Problem.** An irreversible step is refused unless the current report is complete. After `amend --no-wait` or `step --no-wait` that report is often only seconds away.

**Options.**

1. Always refuse. A script has to poll. In embedded mode nothing computes between commands, so asking again would not help by itself.
2. Queue the step in the journal until the gate opens. A revocation could then be saved hours later, after its operator has left or somebody has amended the plan.
3. Wait in the client while the report advances, then ask again.

**Choice.** The third. The ledger always answers at once, and waiting is only a client asking twice. If the report stands still for 5 seconds, or `--timeout` runs out, the command exits with the gate's refusal (3), not with a timeout (4), because it knows that nothing was saved. The record of an actual rollover never waits: its operator must have been able to read the report.

**Seen** on five replicas with every coordinator and worker frozen: `step --no-wait` was refused in 36 ms, `step` in 5.1 s, and `step --timeout 2s` in 2.0 s, all with exit code 3. Once they were woken the same step was saved in 47 ms. The first two options were not built.
