# A newcomer took over the name of an upstream

Found by: the review of d138f83.

**How it showed.** Resolvers forwarded to a stuck group `cache`. An unrelated row with the id `cache` was added, they moved to it, and a `no-go` became a `go`.

**Cause.** Names are looked up afresh after each amendment, and one that was both an id and a group silently meant one of them.

**Fix.** An addition or an update that would make a name both is refused, unless the group is just that resolver. The manual says what such a name means in whole files.

**What failed.** The first fix refused such a name in any file. A tester showed that a saved run with one could then take no update, and that a new group in YAML still got through.

**Test.** `TestANewcomerCannotTakeOverTheNameOfAnUpstream`.

**Cost.** None.
