# A saved plan pinned the defaults that follow other fields

Found by: tests of the console.

**How it showed.** The console's sweep of `zone.dnskey_ttl=6d` was a go where the edited file was a no-go. New limits had no grace, a TTL of 0s was ignored, and a sweep changed a real rollover's past.

**Cause.** The reader filled in `max_ttl`, a roll's bounds, `first_roll`, a key's size and the sites' shares, and the writer saved them as given. The forms did not apply the reader's other rules.

**Fix.** A plan remembers what its file left out, and is written without it. Leaving out whatever equals its default would have freed a `max_ttl` that was given. A saved plan has dates in place of offsets, so its `start` cannot be varied.

**Test.** `TestEditingASavedPlanGivesWhatEditingItsFileDoes`, `TestASavedRunKeepsItsPastAndSaysWhatNeedsItsFiles`, `TestNewLimitsHaveTheDefaultsOfAFile`.

**Cost.** Most files have a new hash. A plan that an earlier release stored stays pinned until it is amended with its file.
