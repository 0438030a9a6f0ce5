# Unbound dropped a ninth signature

**Found by:** `rollcall lab`, on a scenario made by hand.

**How it showed.** Debian 13's Unbound failed once nine keys signed the key set. The model's validated.

**Cause.** No profile had the limit of `iter-scrub-rrsig`.

**Fix.** The setting `most_signatures`. Which are kept depends on the server's order, so the resolver and its clients are `unknown`, and what they learn meanwhile is unsure.

**Test.** `TestUnboundMayDropTheNinthSignature`.

**Cost.** None.
