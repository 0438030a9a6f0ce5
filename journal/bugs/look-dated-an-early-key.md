# An observation began an early key's wait again

**Found by:** trying [the doubt of a Knot's early key](knot-kept-an-early-key.md) with and without observations.

**How it showed.** An Unbound was born with K2 390 days before the publication, and was off until the switch. It failed, as it should. Seen with K2 110 days before the publication, it validated. The other way round, a Knot born nine days before the publication validated, and was `unknown` once an observation confirmed its keys.

**Cause.** An observation gives a new state, in which an unpublished key had only just gone missing. The doubt that made up for that ignored `born`, and left Unbound out.

**Fix.** With `born`, the key has been missing since then. If the resolver would have forgotten it by the observation, it came later, and is unsure. A key that has been published before, or a state that is lost at each start, keeps the rule for a resolver without `born`.

**Tests.** `TestAnObservationDoesNotDateAKeyThatWasShippedEarly`. One row of `TestTheStartDoesNotDateAKeyThatWasShippedEarly` now expects `fails` and not `unknown`, like its twin without the observation.
