# A signal put a helper's key into the image

Found by: tracing [random lives with withheld evidence](../withheld-lives.md).

**How it showed.** An Unbound with fixed anchors, `state: lost` and a daily `anchor_refresh` fails after each restart, until its helper runs. After one signal with the new key it validated through restarts.

**Cause.** For fixed anchors, a signal was taken to show the image.

**Fix.** With a helper and a state that is lost, the resolver is also tried without its signals.

**Tests.** `TestASignalDoesNotShowThatAHelpersKeyIsInTheImage` and `TestALaterRowPutsNoHelpersKeyIntoAnEarlierImage`.

**What failed.** The first fix took `{at_start: false}` for a helper, and read only the latest settings. Two of 10,000 random histories showed that.

**Cost.** One more candidate for such a resolver.
