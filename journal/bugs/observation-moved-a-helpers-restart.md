# An observation moved a helper's restart out of trouble

**Found by:** [random lives with withheld evidence](../withheld-lives.md), in case 7100222.

**How it showed.** An Unbound with fixed anchors, a daily `anchor_refresh` and `forward_first` failed for 11 minutes: its helper restarted it while its cache was down, and it waited for that again. If it was known only by an observation, it validated.

**Cause.** An observation shows no helper's hold-down, so that begins again, and no helper runs before an observation. That is the safe side for the key, but the restart came on a day that was only a guess, or never.

**Fix.** The restart may come at any time from a hold-down after the publication, or from a revocation, until an observation shows the work done or a new hold-down must have ended. From then on the resolver has [an unknown hour](../untimed-fetches.md), which covers the root's faults. While the restart may come, having fallen back from silent caches is a risk, which reaches its clients too.

Keeping the hold-down through the observation was not built. It would give the key sooner on a guess, and an unknown install moves the day again.

**Tests.** `TestAnObservationHidesNoRestartByAHelper`, `TestAHelpersRestartOnAnUnknownDayIsInDoubt`.

**Cost.** Such a resolver is `unknown` through any later fault of the root, and a TTL more.
