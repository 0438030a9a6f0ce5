# `diff` called a resolver repaired when it had only become unknown

Found by: a tester (clients). It was in d138f83.

**How it showed.** A bank failed until March's look, and was next seen in June. `explain` said "fails, then unknown", but `diff --at-end` and `--by-time` said `repaired`, and the first said `validates`. `backout` uses both.

**Cause.** A record said whether the resolver was failing at the end, and for how long. Any time in doubt passed for a sound one. So did the end of a resolver whose first candidate recovers and whose second does not.

**Fix.** The record of one that fails also has the least and the most for which it may, and whether its end is open. `diff` says `changed` where those could alter the answer.

**Test.** `internal/cli/testdata/diff_unknown.txtar`.

**What failed.** A mere flag for doubt made `--by-time` give up on a resolver that is better off by far more than its time in doubt. The tester then found two more: one that is switched off while it fails, and a later candidate that fails for longer than the first. A second tester found one that fails for less.

**Cost.** A few bytes for each such record, and other digests in model 4.
