# Three quiet IPv6 servers became one resolver

Found by: a tester of the fix for captures.

**How it showed.** Servers of one /64 that each asked once in 48 hours got one row, and the users of two were lost.

**Cause.** An identifier that looked random needed only a day's absence. That rule had been taken out once, and was put back because four daily addresses no longer merged.

**Fix.** The form counts for nothing. The daily addresses had missed by one second: an absence of exactly a TTL is enough.

**Test.** `TestTheFormOfAnAddressMergesNobody`.

**Cost.** Temporary addresses merge only in a capture that goes on for two days without each.
