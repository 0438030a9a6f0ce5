# A `go` rested on a cache's hour at any change but a takeover

**Found by** trying [the witnesses](a-few-of-a-caches-clients-were-not-sampled.md) on the real program, with other changes than a switch.

**How it showed.** 10 of a cache's 500 clients get a key 20 hours after a double signature ends, or TCP 20 hours after the key set has outgrown their buffer. Under a limit of 1%, eight seeds gave six `go` and two `no-go`. Of 24 random inputs of those kinds, 22 had both.

**Cause.** Witnesses were heard only in phases after a key that had to be learned had taken over. That was the case for which they had been written.

**Fix.** They are heard in every phase that is a `go`. Under a steady root only those with an eventful life are played, as before. 120 random inputs of nine kinds then had no phase with both a `go` and a `no-go`.

**Test.** `TestNoGoRestsOnTheHourAtWhichACacheHandsOnAnyChange`.
