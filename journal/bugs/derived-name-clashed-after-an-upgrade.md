# After an upgrade, `rehearse` without a name refused inputs that it had seen before

Found by: a tester (operator's tools).

**How it showed.** "Run p-16d7053d already exists with another model version", with the exit code of a `no-go`. The changelog asks for just that rehearsal.

**Cause.** The name that is derived from the inputs left out the model.

**Fix.** It has the model too, as a sweep's does.

**Test.** `TestADerivedNameIsNotThatOfAnEarlierModel`.

**Cost.** None.
