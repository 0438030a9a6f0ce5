# `read_only_from` stopped a helper before its date

**Found by:** a tester (review). It was in d138f83.

**How it showed.** An Unbound with fixed anchors and `anchor_refresh` never got the new key if it had `read_only_from`, even one after the plan's end: a false `no-go`.

**Cause.** Such a state is read-only with a date, and the helper tracked and saved keys only for one that is kept.

**Fix.** It does both until that date.

**Test.** `TestAHelperWorksUntilTheDiskIsReadOnly`.

**Cost.** Within model 4.
