# A planted bug was judged by its first complaint

**Found by:** CI, on a commit that had passed a full run before.

**How it showed.** `TestEachBugIsCaught` failed 4 times in 20 for "keep the approval of a revoked key", although the bug was caught each time.

**Cause.** The test that catches it tells its stories in a map's order, and three of them complain. Only the first complaint was compared with the expected words. A new story, about revoking by name, was not among those, and came first in 76 of 300 runs.

**Fix.** The expected complaint is looked for among all, for every planted bug. This bug now names one story, where it named either of two.

**Test.** The same, which then passed 20 times in 20.

**Cost.** None.
