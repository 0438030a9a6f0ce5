# Erasing evidence passed for bringing newer evidence

Found by: the review of d138f83.

**How it showed.** An amendment turned a `no-go` into a `go`, no turn was saved, and `revoke` needed no reason. It had erased an observation (erased-look-is-exempt), withdrawn the only one (withdrawn-evidence-is-exempt), replaced it by an older one (older-look-is-exempt), or listed generated caches as rows, which gave their clients other caches (listed-caches-swap-clients).

**Cause.** The comparison asked only whether the bare `observed_at` had risen, with the plan's start for a row that had none. It took equal cells for an equal resolver.

**Fix.** It compares the observations as the model draws them. The newest must be dated and later, and the others must be just the old ones. A resolver that changes between generated and listed is altered.

**Tests.** `TestAnObservationIsNewerOnlyBesideAllEarlierOnes` and `TestListingAGroupsMembersAsRowsAltersThem`.

**Cost.** A whole inventory that is sent again with `--population`, without `seen_before`, is no longer exempt. `--update` is.
