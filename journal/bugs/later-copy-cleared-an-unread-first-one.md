# A later copy cleared the time of an unread first one

**Found by** tracing the pairs that [a second try](../trying-the-last-fixes-again.md) had left, in which a host did better with a state withheld.

**How it showed.** An Unbound is copied on 1 April, 1 May and 20 July. May's copy has a setting that is not understood, and the switch is on 10 May. With all three, the host was `unknown` in the switch. Without April's state, it validated there. The owner may have taken the setting out because it made the host fail, and July's copy cannot tell.

**Cause.** In `earlierValues`, a doubt kept its time [only after a definite value](later-row-cleared-opaque-time.md). A first one counted as ignorance, which a later answer settled for all time.

**A first try.** Commit 9a7a3e1c let any copy that is opaque without candidates keep its time, as an entry of `settings_before` without a setting. Such an entry puts all earlier time in doubt, and so hides a failure: a stuck host went from `fails` to `unknown`. It was taken out again.

**Fix.** [A forecast keeps its veto](../forecasts-keep-their-veto.md), which takes away `validates` and leaves `fails`.

**Test.** `TestALaterCopyClearsNoTimeOfAnUnreadFirstOne`, and the kind `unread` of `TestLaterEvidenceClearsNoEarlierPhase`.

**Cost.** The time before the first copy that is understood stays `unknown`, until the unread one is retracted.
