# The state of one view of BIND stood for all of them

Found by: the review of d138f83.

**How it showed.** A view with a later hold-down, or without its state, validated. A placeholder in the output of `rndc` read as validation off.

**Cause.** States were pooled and compared by their keys alone.

**Fix.** Each view that recurses needs its own state, and the worst timers count. The placeholder is no state. A state without an accepted key no longer falls back on the image.

**Test.** `TestHosts/places.txtar`.

**Cost.** A state file must keep the name that BIND gave it.
