# A newcomer's raised estimate hid the users that another resolver lost

Found by: the developer, while fixing [a newcomer that hid lost users](newcomer-hid-lost-users.md). It was in d138f83.

**How it showed.** One update added a resolver with no users. The next gave it 2,000, and took a bank from 2,000 to none, of 10,000 in all. That needed no reason, and no report showed it. In one update the same was refused.

**Cause.** The ledger's running sum compares each population with the one before, where a newcomer already counts as one who stays.

**Fix.** An amendment that changes any `users`, or drops some, is also compared with the first population since the last reason, and with the six before the present one. The largest loss, with the users of those who left, goes to the ledger as `fallen`, which it checks beside its sum. A command without that field keeps its rule.

At first `fallen` left out the leavers, and was stored as a floor of the sum. A tester (imports and updates) found that a resolver could then be dropped once it had no users, which erased its fall. A fall that had been undone still counted, and a resolver that came back smaller counted twice.

**What was rejected.** Counting no rise of a newcomer would add up its estimates that go up and down. Comparing with every earlier population has no bound on its time.

**Test.** `TestOnlyALastingFallOfUsersAddsUp`, `TestUsersWhoAreLostCountOnceAndWhileTheyAreGone`, `TestAFallOfUsersIsShownBesideANewcomersRiseAndSettledByAReason`.

**Cost.** With 2 million rows on four busy cores, such an amendment takes up to 12 s instead of 4 s, measured once. Nothing is added if nobody has joined or left.

**Still open.** A resolver that joined after the first population can have its loss offset by a later newcomer that has stayed for more than six changes of the population, as it can by any older resolver. A branch, or a change of model, takes over the sum but not the earlier populations.
`TestALongStandingNewcomerHidesNoFallOfAnEarlierOnesUsers` shows it. More baselines only move that edge, at about a second each for 2 million rows. An exact rule needs the order in which resolvers joined, which no population stores.
