# Any look at the anchors put a helper's key into the image

**Found by:** [random lives with withheld evidence](../withheld-lives.md), and an import of an `auto-trust-anchor-file` that holds only DS records.

**How it showed.** An Unbound loses its state at each restart, and fails until its daily `unbound-anchor` runs. Once it was seen with the helper's key, it validated for good.

**Cause.** A dated `anchors` replaced the image. The fixes for [signals](signal-put-helpers-key-in-image.md) and for [copies](copy-put-helpers-key-in-image.md) added candidates while deriving a row, each for one source. Groups and registered rows are never derived.

**Fix.** The simulator has the rule, so the source no longer matters. A key that a look first shows after its publication is trusted until the state is next lost, and is unsure from then on.

We first doubted only a key that was seen after the image had stopped verifying. `TestALaterRowPutsNoHelpersKeyIntoAnEarlierImage` refuted that: a helper also follows RFC 5011, and so has the key before the switch. One row of `TestACopyDoesNotShowThatAHelpersKeyIsInTheImage` had made the same mistake, and now expects `unknown`.

We also deleted both earlier fixes, and a copy without a date then passed for the image at the plan's start. So deriving still tries such a resolver without that copy, now for tracked anchors too.

**Tests.** `TestACopyWithoutADatePutsNoHelpersKeyIntoTheImage`, `TestAKeyThatAHelperMayHaveFetchedIsUnsureOnceTheStateIsLost`, `TestARegisteredLookPutsNoHelpersKeyIntoTheImage`.

**Cost.** Such a resolver is `unknown` although a new image brought the key, until its row names that install.
