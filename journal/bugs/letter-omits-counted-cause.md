# A letter left out the cause of the no-go

**Found by:** a tester (advice).

**How it showed.** A box had a wrong clock and a fixed anchor, and the limits excepted `clock-error`. Its letter asked only to set the clock, which left the same `no-go`.

**Cause.** The ranking looked behind an excepted cause only if another was asked for, and never for a cache's clients.

**Fix.** An owner's causes include those that an excepted one hides. Its totals count each resolver once.

**Test.** `TestAnOwnerHearsOfBothTheExceptedAndTheCountedCause`.

**Cost.** The plain ranking replays each resolver that fails by an excepted cause. A hidden cause is charged the resolver's whole time of failing, and the list of resolvers still names only the excepted one.
