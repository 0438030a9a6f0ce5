# A removed node could keep or get a valid key

Found by: a test of the operator's tools on real processes.

**How it showed.** `cluster issue` renewed a removed replica, whose key then counted towards a majority. `cluster remove` left a node running whose key was not on record.

**Cause.** Issuing never looked at the removed names. A node without a record was taken for one that had only run inside commands.

**Fix.** The one function that issues refuses a removed name. `remove` refuses a node on another machine whose key it cannot revoke, and `rotate` gives such a node a new key.

**Test.** `TestARemovedNodeGetsNoKey`, `TestAKeyThatIsNotOnRecordIsReplacedByARotation`.

**Cost.** None.
