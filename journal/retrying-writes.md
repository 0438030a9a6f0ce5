# Getting past a frozen replica without saving twice

**Problem.** A frozen replica neither answers nor hangs up. HTTP/2 pings expose it after about 3 seconds, which is all that one fault may cost.

**Options.** Sending every slow call to a second replica is the usual answer, but here the slow calls are the large ones, such as an inventory or a phase's verdict blocks, and they would be done twice. Instead a call that is silent for 300 ms is joined by a probe, which needs a quorum. Only a replica that fails the probe within 400 ms is passed over. The plain form was not built.

**Seen** on five replicas on one busy machine. With one follower frozen, 12 `report` commands took 15 to 22 ms, except the two that began at that follower: 724 and 725 ms. With the leader frozen, one `step` took 597 ms.

**Two mistakes**, both in "Serve the journal and the service over HTTP" (426f5e4) and both found by reading it again:

- **Idempotent was not enough.** A repeated step saves nothing, so steps had no request id. But one copy can be refused at the gate while another waits in a frozen replica, and is saved after the gate opens. The operator was told no, and the key is revoked. Now a client that sent more than one copy withdraws the request's id in the journal before it reports a refusal: "Withdraw a request before believing its refusal" (ba40425). `TestRefusedStepIsNotSavedByALateCopy` fails without that. It costs one more write, only for a refusal during a fault.
- **Giving up too early.** A call without a deadline ended at any failure more than 30 seconds after its first. Two slow probes would have ended a long call to a healthy node. Now it ends only when no node has passed a probe for that long: "Give up a call only when no node is working on it" (4168e91).
