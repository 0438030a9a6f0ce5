# Two documented values were refused

Found by: the review of d138f83.

**How it showed.** `none` in `upstream` gave "unknown cache". The anchor `other` gave "unknown key" in a plan of 32 keys (other-with-32-keys).

**Cause.** A single word in `upstream` is stored as a name, so the short form for an empty list never applied. `other` needs a bit of its own in a set of 32.

**Fix.** `none` is no upstream, unless a resolver has that name. With 32 keys the refusal gives its true reason, and the manual names the limit.

**Tests.** `TestEverySpellingOfNoUpstream` and `TestOtherIsRefusedWithItsReasonIfThePlanHasNoRoom`.

**Cost.** None.
