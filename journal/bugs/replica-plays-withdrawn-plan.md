# A replica plays a withdrawn plan's overload to its end

Found by: a tester of the cluster.

**How it showed.** A site's capacity was mistyped, and corrected at once. At the gate, a report of 4,000 resolvers then took 43 s, or timed out.

**Cause.** [The search for earlier help](help-before-bad-news.md) played each earlier plan without a budget.

**Fix.** That play ends once a `go` is lost, and is left out if the journal has noted a turn.

**Test.** `TestAWithdrawnOverloadIsPlayedBrieflyAndNotAtAllAfterATurn`.

**Left open.** The play still runs on while a `go` is possible, or after a past phase that is none. To cut it there would open the gate, or object without a cause. Coordinators should compute it instead.
