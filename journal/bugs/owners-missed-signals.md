# `owners` missed signals, or kept them too long

**Found by** a known gap, and by trying statuses on a running cluster with two seeds.

| How it showed | Cause | Fix |
|---|---|---|
| Small resolvers whose saved logs lack a key were not listed. | Only a lag names resolvers. | [The last summary is read too](../what-is-still-open.md#signals-without-a-lag). |
| An owner stayed `contradicted` after a newer observation with the key. | The saved lag still named it. | An observation outranks every lack, as at the gate. |
| On any seed but the first, the console listed none of those owners. | It opened the seed's run as if that were the record, and kept the ranking by that run's head. | It opens the record on that seed, as the command does. |
| A letter to such an owner had an empty "What to do". | It has no cause and no ask. | The heading is left out. |
| The emergency guide's `--cause stolen-key` reached 180 of at least 1,321 exposed resolvers. | One that also fails counts under that cause. | The guide writes one letter to each owner, for both harms. |

**Tests.** `outstanding.txtar`, `TestACoordinatorKnowsWhoseSignalsLackAKey` and `TestSignalsContradictAnOwnerOnEverySeed`.
