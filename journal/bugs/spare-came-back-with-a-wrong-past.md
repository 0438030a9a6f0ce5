# A copy of a troupe that had missed cues came back, and changed the records

Found by: comparing a cluster under kills and freezes with one process, on 18,000 resolvers in lasting overload.

**How it showed.** Once, with 20 workers of one thread, the records' play gave other shares, and so other records. Nothing warned of it. A coordinator had died together with some workers.

**Cause.** A cue that begins afresh was exempt from both the count of cues and the hash of answers, as if it made a troupe new. It only has it forget what it has told. Its actors keep their past, which is never checked before the frontier.

So a copy could miss some cues while its coordinator was away, and [its partner](../sums-and-spares.md) moved the frontier. If any other troupe was lost before the next cue reached it, it was taken back with draws that had fallen the other way. If it then answered first, the right copy was dismissed for differing. A copy whose answer had differed in the last cue came back in the same way.

**Fix.** The hash runs on through a seat's whole life, and cues that begin afresh carry it too. Only a new troupe is exempt, or one whose last cue had the same frontier, since the conductor keeps no answer of a round that fails. That also covers a troupe that [a late copy of a cue](a-late-cue-cast-a-lost-troupe.md) has cast again, if its next cue begins afresh.

**Test.** `TestAPlayEndsAlikeWhicheverCopyMissesCues` has two workers miss cues in turn, and compares the play with a calm one. Every seed fails without the fix. So did four of four runs of 30 real workers, in a build whose spares missed 35 cues before a recast. With the fix all four were right. The crew's stand-ins had the same exemption and no past to be wrong about. They now object to a frontier that has moved without them.

**Cost.** Such a copy is lost. The play itself was not at fault: 200 runs of the same input in one process, with random recasts, early answers and troupes that get ahead, all gave the right shares.
