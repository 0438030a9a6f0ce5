# Vouching let outgrown founders fork

Found by: a review of d067fd8c, and two scripted stories. It was never released.

**How it showed.** While C was out of touch, D replaced A, and saved a step with B. When A and B came back from images, the three founders answered a read without that step, before D's next call. That happened in two ways, and both kept to the manual's assumptions.

1. C's machine was suspended before the changes, with its clock. To C, it had just heard A and B, however long ago that was. So it vouched for both.
2. No clock was wrong. An hour later all three came back from images, out of D's reach, but never together. Each listened in vain. C then restarted within D's reach, and A vouched for it.

**Cause.** [A running peer's word](../restarts-and-elections.md) spared a restart its listening. The first story was taken for a replica that is resumed from a snapshot of its memory. But nothing is put back: it is a pause, which may cost only time. In the second, having listened was taken to show that there was nothing to hear. The assumption promises a call only once all the voters are back.

**Fix.** The exception is reverted, so every start listens. Vouching only for a replica that had caught up would close the second story, and lose part of the gain. Nothing small closes the first, since a suspended machine has no clock to trust. That is also why [the pulse](quick-restart-let-founders-fork.md) went.

**Tests.** `TestFoundersListenBesideOneThatWasSuspended` and `TestAFounderListensAgainAfterListeningInVain`. Both fail with d067fd8c.

**Cost.** Once most replicas restart together, the journal waits 2.5 s, as in the last release. `TestSchedules -round-trip 80ms` had no step acknowledged with seed 1 before the exception, and must be expected to have none again.
