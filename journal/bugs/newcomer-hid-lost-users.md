# A newcomer hid the users that another resolver lost

Found by: a tester (operator's tools). It was in d138f83.

**How it showed.** An update took a bank from 2,000 users to none, beside a new row of 2,000. That needed no reason, and no report showed it. Bad news about the bank then left the `go` standing.

**Cause.** Only the users of resolvers that leave were counted by id. Other losses went by the total.

**Fix.** The ledger keeps a running sum of what those who stay lose between them, less what they regain, and counts that as dropped.

**What failed.** Judging each amendment alone, twice. Testers showed that estimates which go up and down beside newcomers then add up to a tenth, and that newcomers in an amendment of their own still hide a fall.
One of them also grew a group whose `users` are a zipf total, so that its old members have fewer. That is no loss: the group keeps all its users, and its new members are drawn like the old. An update cannot name one of them, and if the change makes a phase a `go`, it is a turn.

**Test.** `TestNewcomersDoNotHideTheUsersThatOthersLose`, `TestOnlyALastingFallOfUsersAddsUp`.

**Cost.** Moving more than a tenth of the users to new resolvers needs `--reason`.
