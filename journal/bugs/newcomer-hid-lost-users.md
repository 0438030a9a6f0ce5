# A newcomer hid the users that another resolver lost

Found by: a tester (operator's tools). It was in d138f83.

**How it showed.** An update took a bank from 2,000 users to none, beside a new row of 2,000. That needed no reason, and no report showed it. Bad news about the bank then left the `go` standing.

**Cause.** Only the users of resolvers that leave were counted by id. Other losses went by the total.

**Fix.** If anybody joins, what those who stay lose between them counts as dropped.

**What was rejected.** Counting each resolver's loss without the others' gains. Fresh estimates go up and down, and would soon add up to a tenth although nobody has gone.

**Test.** `TestNewcomersDoNotHideTheUsersThatOthersLose`.

**Cost.** Moving more than a tenth of the users to new resolvers needs `--reason`.
