# An observation saved a resolver that would have failed

**Found by:** a tester (clients), and the developer, while widening the test of withheld evidence.

**How it showed.** An Unbound whose probes a clock had put off learned the new key once it was seen without it: a false `go`.
One that was yet to be observed validated behind a frozen site, although it fails there unobserved. One that was seen without any signer
validated for another TTL.

**Cause.** Each observation set the probes going. Before it, a resolver ignored every reply that its servers disputed, revocations
included, and took a set that it was only assumed to verify to be as good as one that it does. After it, it kept such a set.

**Fix.** An observation moves no timer. Probes wake only if it shows a hold-down that began after the last start, or, after a stall, a new key. A resolver that is yet to be observed
sees revocations, and among several replies has the one that is in doubt. One that is seen to lack the signers fetches at once.
A shipped key whose hold-down begins behind a cache in doubt is not sure either. The time of `repair_after` runs before an observation, while the resolver is known to fail.

**Tests.** `TestWithholdingAnyLifeGivesNoBetterVerdict` draws lives with every field that acts on one, under the faults of sites and signer. It then gives some only as
candidates or by true observations. `TestOneThatIsYetToBeObservedMayRejectAFrozenSite` and `TestThePastLeavesItsTrace` have two of its finds.

**What failed.** The test's first observations were not true. They left out the restart that an install brings, showed the memory
of a read-only resolver as its disk, or saw a resolver before its birth. A record shows no pending keys either, so the test does not observe
a resolver with a state if that is read-only, or if an owner or a helper mends it, nor a BIND that is stuck or was shipped a key. Nor does it
observe one that is helped and is ever read-only or off. Its installs take no key away.
The first fix let nothing wake a sleeper, which a tester showed to fail one that was seen to have probed.
The second let any such hold-down lift a stall too, even one that began before it. The third let none do so. Testers found both.
Now a resolver does not stall before a hold-down that it is yet to be seen with (`TestOnlyAHoldDownFromAfterAStallLiftsIt`).

**Cost.** None that was measured.
