# A later copy cleared the time of an unread first one

**Found by** tracing the pairs that [a second try](../trying-the-last-fixes-again.md) had left, in which a host did better with a state withheld.

**How it showed.** An Unbound was copied on 1 April, 1 May and 20 July. May's copy had a setting that was not understood, and the switch was on 10 May. With all three, the host was `unknown` in the switch. Without April's state, it validated there.

**It was a wrong answer.** The last thing seen before the switch was a setting that may have made the host fail. The owner may have taken it out for that very reason, and July's copy cannot tell.

**Cause.** A doubt kept its time [only after a definite value](later-row-cleared-opaque-time.md). A first one counted as ignorance, which a later answer settles for all time. But an earlier good copy says nothing about what a later one shows. And if the later copy had no state, the way of updating seemed never to have changed, so no past was derived at all.

**Fix.** A copy that is opaque without candidates leaves all time before the next answer in doubt, whatever came before it. That answer may be an assumption.

**Cost.** A host whose first import lacked a file stays `unknown` until the date of the whole copy, unless the first row is retracted. The gate does not count earlier phases, so that asks for a reason only if the whole copy comes after the last step before the irreversible one.

**Not changed.** Signals, the operator's own first doubt, and candidates that are all the host's own are still settled by a later answer. To leave out the unread copy altogether still helps, as with any bad news that is never entered.

**Tests.** `TestALaterCopyClearsNoTimeOfAnUnreadFirstOne`. `TestALaterRowClearsNoTimeInWhichAKnownHostWasOpaque` had asserted the old rule, and now asserts this one.
