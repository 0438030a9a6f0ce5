# A newcomer's raised estimate hid the users that another resolver lost

Found by: the developer, while fixing [a newcomer that hid lost users](newcomer-hid-lost-users.md). It was in d138f83.

**How it showed.** One update added a resolver with no users. The next gave it 2,000, and took a bank from 2,000 to none, of 10,000 in all. That needed no reason, and no report showed it. In one update the same was refused.

**Cause.** The ledger's running sum compares each population with the one before, where a newcomer already counts as one who stays.

**First fix.** Each amendment was also compared with seven earlier populations. That took up to 12 s instead of 4 s at 2 million rows, and a newcomer that had stayed for longer still hid a loss.

**Fix.** Falls are [kept by id, and judged by their outcome](../long-record.md#lost-users).

**Test.** `internal/service/users_test.go`.
