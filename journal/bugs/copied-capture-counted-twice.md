# A copy of a capture passed for another site

Found by: a tester with real captures.

**How it showed.** One site's file, copied into another's folder, counted twice and made a `go`. So did an extract beside its original.

**Cause.** Only files of one site were compared, and only by the sums of whole seconds.

**Fix.** Each file keeps the lowest hashes of its packets. One whose sample lies wholly in another's is refused, and `watch` names it.

**Test.** `TestACopyOrAnExtractIsRefusedAtAnySite`. A first rule, that half the sample is shared, refused two made-up captures that differed.

**Cost.** Up to 16 kB a file. An extract with under a three-hundredth of the queries is mostly missed.
