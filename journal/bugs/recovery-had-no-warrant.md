# A recovery stranded members that still reached a replica

Found by: tests of recovery on real processes (fire-strands-the-workers, recovery-strands-absent-member).

**How it showed.** Two of three replicas and the coordinator were lost, moved and recovered. A running worker never found them, so no run finished. Likewise, a viewer whose folder listed five replicas got exit 4 from a recovered cluster of three with one down.

**Cause.** A member asks another majority than its own only if it is shown the authority's warrant. Changes of members had one, but the era that a recovery begins had none.

**Fix.** `cluster recover` signs a warrant for the new era, and puts it into each replica's folder, which has to be handed out anyway. A replica shows it until a change brings a later one. What members believe is as it was.

**Cost.** A replica's folder has one more file. A recovery that an earlier release made has no warrant, and any warrant ends when its authority is retired.

**Test.** `TestAMemberThatWasAwayFindsTheFewerReplicasOfARecovery`.
