# A forwarder that had fallen back was sure to fail until its cache recovered

**Found by** trying [the fix for such forwarders](a-forwarder-that-fell-back-failed-anyway.md) on plans made for them: caches that are repaired after the switch, a root that cannot serve their clients, and a checkpoint every few hours.

**How it showed.** In 13 of 60 plans, a forwarder was `fails` after the play's end in a phase in which the whole play has it validate.

**Cause.** Its cause names the root, so its failure was taken to last for as long as the root stayed the same. But a drop moves the cache's repair, and the forwarder's own last retry.

**Fix.** The last two TTLs and a pause of such a failure are not sure. None of 500 plans contradicts the whole play.

**Wrong guesses.** That it would do to ask whether it has fallen back: its account is settled only once it has returned to its cache. And that only `repair_after` matters: an install left one plan in 400.

**Test.** `TestNoFailureIsSureOfAForwarderWhoseCacheMayHaveRecovered`.
