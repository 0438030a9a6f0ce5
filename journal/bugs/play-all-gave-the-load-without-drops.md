# `--play-all` gave the load of a root that drops nothing

**Found by** case 930037 of `TestEqualsPlainScheduler`.

**How it showed.** Records and drops were right. But a site whose TCP was short for months had a UDP peak of 19 where the true one was 16 or 17, and other daily loads.

**Cause.** A play knows only the seconds with drops, so a second census counts the rest against its shares. Every census thins out resolvers whose logs grow very long. That made this one inexact, and the first census then stood in for it, as it does without `--play-all`.

**Fix.** With `--play-all`, that census follows everybody to the end. The play has already made each of those tries. The case takes 290 MB.

**Wrong guesses.** That the limit of a million tries applied: it is lifted for `--play-all`. And that `peak_exact` was wrong: it means that the peak is a second's and no mean, which the manual had not said.

**Test.** `TestPlayAllGivesTheWholeLoadOfResolversThatRetryForMonths`.
