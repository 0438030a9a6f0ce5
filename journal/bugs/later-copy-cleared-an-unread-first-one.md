# A later copy clears the time of an unread first one

**Not fixed.** It is in the README's known issues.

**Found by** tracing the pairs that [a second try](../trying-the-last-fixes-again.md) had left, in which a host did better with a state withheld.

**How it shows.** An Unbound is copied on 1 April, 1 May and 20 July. May's copy has a setting that is not understood, and the switch is on 10 May. With all three, the host is `unknown` in the switch. Without April's state, it validates there. The phases after July's copy validate either way, but until the next step the switch is the current phase, so the gate may ask for no reason.

**It is a wrong answer.** The last thing seen before the switch was a setting that may have made the host fail. The owner may have taken it out for that very reason, and July's copy cannot tell.

**Cause.** In `earlierValues`, a doubt keeps its time [only after a definite value](later-row-cleared-opaque-time.md). A first one counts as ignorance, which a later answer settles for all time. And if the later copy has no state, `updates` seems never to have changed, so no past is derived at all.

**Tried.** Commit 9a7a3e1c lets any copy that is opaque without candidates keep its time, and derives a past after an assumption too. Of 1,200 pairs, 3 then did better with a state withheld, where 24 of another 1,200 had. The 252 healthy hosts among them still validated. But the importer's long tests refuse it:

- An entry without a setting puts all earlier time in doubt, and so hides a failure. A host with fixed old anchors and an unknown setting went from `fails` to `unknown`, in `TestNoCopyErasesALookOrPassesForOne`. A second of its series went from `validates` to `unknown`.
- In one series of `TestACopyWithoutItsStateNeverHelps`, a stuck host went from `fails` to `unknown`, which is just what that test forbids.

So the rule trades one improvement by withholding for another. A cure probably needs a doubt that takes away `validates` and leaves `fails`.

**Test.** `TestALaterCopyClearsNoTimeOfAnUnreadFirstOne`, which is marked as expected to fail.
