# An Unbound validated although both its caches could give it an expired set

**Found by:** the lab, in `unbound-44` of seed 90410 on Debian 12.

**How it showed.** One of two sites served expired signatures. An Unbound forwarded to a cache that does not validate, and to a BIND that does. It failed for 6 to 27 hours in each of four phases, in all of three trials, where the model had it validate.

**Cause.** Unbound first asks without the CD bit, and so never gets the bogus reply after which a BIND turns to another site. The model had it set that bit only after an error. It also does after the first cache's bogus set.

**Fix.** If any cache may give it a bogus set, the others' offers are weighed again as for a query with the CD bit. It is then `unknown`, with the cause `timing`.

**Guessed wrong.** That Unbound may spend all its tries on the first cache. With the BIND kept to the sound site it never failed, on either release, nor behind the BIND alone.

**Test.** `departures/bogus-reply-brings-cd` in `test/scenarios`.

**Cost.** A second pass over the offers, only while one of several caches offers a bogus set.
