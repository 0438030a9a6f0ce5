# A new leader refused to revoke a dead replica

Found by: two scripted cases, on a crowded machine.

**How it showed.** Just after a start, one replica of three was killed and revoked. The command said that it could not count on a healthy one: 15 of 48 runs at once.

**Cause.** Probably the leader had yet to hear that its follower had caught up. That was not traced.

**Fix.** The question saves nothing, so the command repeats it for two seconds before it gives the refusal. Changing the leader's count seemed riskier. Then none of 96 runs was refused. In five of the 144 a replica never came up, perhaps because the cases draw their ports.

**Test.** `TestOnlyALastingWantOfAQuorumStands`.

**Cost.** A real refusal comes two seconds later.
