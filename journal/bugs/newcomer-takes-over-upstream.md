# A newcomer took over the name of an upstream

Found by: the review of d138f83.

**How it showed.** Resolvers forwarded to a stuck group `cache`. An unrelated row with the id `cache` was added, they moved to it, and a `no-go` became a `go`.

**Cause.** Names are looked up afresh after each amendment, and one that was both an id and a group silently meant one of them.

**Fix.** Reading, extending or updating a population refuses such a name, unless the group is just that resolver. Saved runs open as before.

**Test.** `TestANewcomerCannotTakeOverTheNameOfAnUpstream`.

**Cost.** Files that have such a name must rename the resolver or the group.
