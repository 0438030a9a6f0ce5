# `sweep --earliest` blamed a timing rule for dates that only its stride had passed over

Found by: the review of d138f83.

**How it showed.** With `--every 7d` it said that any date before 16 February breaks a rule, which allowed 12 February.

**Cause.** The rule's bound was rounded up to the stride, and only the rounded date was kept.

**Fix.** The result keeps the bound as `allowed_from`, and the claim is made of that date alone.

**Tests.** `internal/cli/testdata/premises.txtar`.

**Cost.** None.
