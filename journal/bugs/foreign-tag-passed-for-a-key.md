# A foreign tag passed for the key that a resolver lacked

Found by: the author of the rule on saved lags. A record that 2c2f673d wrote showed the second part.

**How it showed.** All sources also signalled tag 9, and a bank lacked K2. `--key 9=K2` opened the gate. And two wrong namings that the earlier release had saved still lifted their lag after the upgrade.

**Cause.** The rule on names counts a signal's tags, and a foreign one makes up the number. The earlier release did not keep that names had changed.

**Fix.** If a key gets a tag that no published key had, while its former one is signalled, the next irreversible step needs a reason. After a lag of an earlier release, a lack of any published key counts.

**Rejected.** Refusing the change would keep a first mistake for good. A reason after every change would also hit a mistyped tag, whose correction is evidence.

**Limit.** If nobody signals the true tag, naming a foreign one gives the very same record as correcting a typing error. No rule can tell them apart. Real keys in the plan need no names.

**Tests.** `TestAForeignTagPassesForNoKey` and `TestNamesThatAnEarlierReleaseChangedLiftNoLag`.
