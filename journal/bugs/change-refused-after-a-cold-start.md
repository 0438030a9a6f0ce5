# A change of members was refused just after a cold start

**Found by** `TestChangesCanBeKilledAnywhere`, once for `remove` and once for `add`, on a heavily loaded machine.

**How it showed.** A command that ran every replica itself said that the journal would lose its quorum, and
told the operator to start replicas that were running.

**Cause**, read from the code and not reproduced. The leader counts only on voters that are able at that moment.
Replicas that have just started may be slow or behind, and the command took the first refusal as final.

**Fix.** A command that runs the replicas knows that none is down. It repeats an addition, a removal or a
revocation that is refused for want of a quorum, for up to a minute within `--timeout`. The leader's check is
unchanged, and a command that joins a running cluster is refused as quickly as before.

**Test.** `TestOnlyALastingWantOfAQuorumStands`, on a fake clock.

**Cost.** If such a replica never becomes able, the refusal comes a minute later.
