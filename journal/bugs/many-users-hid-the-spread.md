# Many healthy users hid the spread of a fleet's failures

Found by: reading the rule of [the spread](a-fleets-draws-decided-near-a-limit.md), and then the real program on 12 seeds.

**How it showed.** About as many of 300 resolvers fail at once as the peak allows. Beside a healthy resolver with a million users, no seed was a `go`. With 100 million, and limits that allow the same users, eight were a `go` and three a `no-go`.

**Cause.** Over 2^22 users, squares are summed in a coarser unit, and each was rounded up. That is safe for the variance, but the same sum gives the users of a typical resolver, which the cap takes off. One user passed for 577, and the cap was nothing.

**Fix.** Squares are rounded down, which is safe for the cap. The variance gets back the most that this can have taken.

**Test.** `TestHealthyUsersDoNotNarrowTheSpread`.

**Cost.** Under 2^22 users nothing changes. Above, one resolver that fails by chance may need room for half a millionth of all users.
