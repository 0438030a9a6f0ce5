# The lab called a program lucky in phases that were not in doubt

**Found by:** the developer, while checking what the lab counts as luck.

**How it showed.** One moment of `unknown` or of `stale-zsk` made a scenario lucky wherever the program fared better than the model,
also in other phases. So a false `fails` could pass for luck. A missed failure could not: it is counted from the phases alone, and a
phase in which the model says `validates` is never lucky.

**Cause.** `hangsOnChance` looked at the whole plan.

**Fix.** It looks at the phase that differs. Below a systemd-resolved, which may withhold a revocation, the manner of a failure that both have is luck too.

**Test.** `TestDoubtInOnePhaseExcusesNoOther`, which also holds that doubt hides no missed failure.

**Cost.** None.
