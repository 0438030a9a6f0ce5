# `amend --new-model` said "saved" and did nothing while one replica was not upgraded

Found by: a tester (operator's tools).

**How it showed.** One replica of three was left on d138f83. `amend --new-model` exited 0 with the old model's `go`, and `revoke` was then saved without a reason. With all three upgraded, the run was a `no-go`.

**Cause.** Until the last replica is upgraded, the older ones take the writes. For them model 3 is current, so there was nothing to carry over. The command never compared the answer's model with its own.

**Fix.** The command exits 4 if the run still has an earlier model. It also refuses an irreversible step of such a real rollover, as an upgraded replica would.

**Test.** `TestAReplicaThatWasNotUpgradedOpensNoGate`, and the tester's script with the released binary.

**Cost.** A new command line takes no irreversible step in the middle of an upgrade. A client of the HTTP API still gets the older replica's gate until then.
