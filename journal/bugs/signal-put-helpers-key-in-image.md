# A signal put a helper's key into the image

Found by: tracing [random lives with withheld evidence](../withheld-lives.md).

**How it showed.** An Unbound with fixed anchors, `state: lost` and a daily `anchor_refresh` fails after each restart, until its helper runs. After one signal with the new key it validated through restarts.

**Cause.** For fixed anchors, a signal was taken to show the image.

**Fix.** With a helper and a state that is lost, the resolver is also tried without its signals.

**Test.** `TestASignalDoesNotShowThatAHelpersKeyIsInTheImage`.

**Cost.** One more candidate for such a resolver.
