# Any change of a setting excused missed probes

**Found by** a tester who mixed captures with signals.

**How it showed.** An Unbound still signalled only K1, two weeks after its hold-down should have ended. It validated in the switch, because its EDNS buffer had gone from 1400 to 1232.

**Cause.** `Behaviour.RunsIn` counted only the time since the last mend of any kind.

**Fix.** The count begins anew only at a mend that ends a plain reason to miss a key: no RFC 5011, a state that is not kept, a path that cannot carry the set, a loss of half or more, or a clock that is a day out. Those two thresholds are guesses.

**Test.** "after a harmless change of buffer" and the next case, in `TestTheWorstReadingOfALookCounts`.

**Cost.** A resolver that a smaller fault did hold back is `unknown` until a look shows the key.
