# A newcomer hid the users that another resolver lost

Found by: a tester (operator's tools). It was in d138f83.

**How it showed.** An update took a bank from 2,000 users to none, beside a new row of 2,000. That needed no reason, and no report showed it. Bad news about the bank then left the `go` standing.

**Cause.** Only the users of resolvers that leave were counted by id. Other losses went by the total.

**Fix.** What those who stay lose between them counts as dropped. As much of it as newcomers make up for goes on counting, like the users of those who leave.

**What failed.** At first all of it went on counting if anybody joined. A tester of the fix showed that estimates which go up and down then add up to a tenth, although nobody has gone.
That tester also grew a group whose `users` are a zipf total, so that its old members have fewer. That is left: the group keeps all its users, and its new members are drawn like the old.

**Test.** `TestNewcomersDoNotHideTheUsersThatOthersLose`, `TestEstimatesThatGoUpAndDownAddUpToNoLoss`.

**Cost.** Moving more than a tenth of the users to new resolvers needs `--reason`.
