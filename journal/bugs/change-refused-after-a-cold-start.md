# A change of members was refused just after a cold start

**Found by** `TestChangesCanBeKilledAnywhere`, once for `remove` and once for `add`, on a heavily loaded machine.

**How it showed.** A command that ran every replica itself said that the journal would lose its quorum, and
told the operator to start replicas that were running.

**Cause.** The leader counts only on voters that are able at that moment.
Replicas that have just started may be slow or behind, and the command took the first refusal as final. With
`strace` holding one replica's second sync for 3 s, `cluster remove` of 42831560 is refused so, and today's is not.

**Fix.** A command that runs the replicas knows that none is down. It repeats an addition, a removal or a
revocation that is refused for want of a quorum, for up to a minute within `--timeout`. The leader's check is
unchanged. A command that joins a running cluster repeats it for two seconds.

The refusal is still told by its text. It is an entry of the log, and a part of the replicated state. A code would be
missing from a leader of 42831560, and would make the two releases' states differ.

**Test.** `TestOnlyALastingWantOfAQuorumStands`, on a fake clock, and
`TestACommandThatRunsTheReplicasOutlastsAWantOfAQuorum` with a real journal's refusal. That fails without the minute.

**Cost.** If such a replica never becomes able, the refusal comes a minute later.
