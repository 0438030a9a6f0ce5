# A copy of files put a helper's key into the image

Found by: checking the account of [random lives with withheld evidence](../withheld-lives.md) against `import state`.

**How it showed.** An Unbound with fixed anchors, `state: lost` and a daily `anchor_refresh` fails after each restart. Once its files were imported with the helper's `root.key`, the last phase was a `go`.

**Cause.** [An earlier fix](signal-put-helpers-key-in-image.md) doubted only signals. The test of rare lives had corrected such observations away.

**Fix.** Such a resolver is also tried without the copies that show a new key only after the default image has stopped verifying.

**Test.** `TestACopyDoesNotShowThatAHelpersKeyIsInTheImage`.

**Replaced.** This missed registered rows, the operator's own, and tracked anchors. [One rule in the simulator](look-put-helpers-key-in-image.md) now covers every dated look.
