# An excepted outage hid a fault that only a reply would show

**Found by:** a reading of the admitted limits, and a case for each.

**How it showed.** With `upstream-down`, `root-outage` or `offline` excepted, a cache without the new key, a read-only disk or a stale anchor was a `go`.

**Cause.** `resolver/hidden.go` lists what a failure may hide, and the list lacked these.

**Fix.** `engine/twin.go` simulates the resolver again without the excepted faults of its own, its caches and the root. The list stays for causes that no setting takes away, such as a missing key. Four tested inputs whose twin surely fails went from `undecided` to `no-go`.

Random pairs then found that an excepted doubt, such as a slow clock's, still hid a fault. It now has a twin too. A fault may still spare a resolver while it does no harm, as when a frozen site never gets the bad signatures.

**Test.** `TestNoExceptedSilenceHidesAFaultThatAReplyWouldShow`, `TestAnExceptedOutageOfACacheHidesNoFaultOfThatCache`, `TestAddingAnExceptedFaultMakesNoGo`.

**Cost.** A resolver with excepted time is simulated twice.
