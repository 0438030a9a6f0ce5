# A promise of nobody's owner was saved

Found by: a tester who kept a rollover by the manual.

**How it showed.** A mistyped owner changed no forecast, and made the record need a reason.

**Cause.** Owners were compared only as each resolver was drawn.

**Fix.** An amendment with a new promise is refused if one of its owners has no resolver on any seed.

**Test.** `TestAPromiseOfNobodysOwnerIsRefused`.

**Cost.** Such an amendment lists the resolvers until it has found each owner.
