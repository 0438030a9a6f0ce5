# A node of another release could not be decoded

**Found by:** an upgrade of real processes (`contracts/old-worker-cannot-be-decoded`).

**How it showed.** `status` did not list the old worker, the coordinator logged nothing, and the worker dialled ten times a second.

**Cause.** The release stood in a field of `link.Message`, and gob rejects a whole type if any field has changed. The worker waited only after the one error that named a mismatch.

**Fix.** Each direction of a stream opens with a `greeting` of seven fields that never change. Earlier releases read it as a message, and theirs is read as a greeting, so it needs no code for them. Nothing after another release's greeting is decoded. Workers and peers share one `Backoff` for links that end at once, whatever ends them. A coordinator logs a node that says nothing readable. The protocol is 5.

**Rejected.** A header of the HTTP upgrade: the last release sends none, so its workers would have had no name.

**Test.** `TestAnotherReleaseIsNamedWhateverItsMessagesAre` and `TestLinksThatEndAtOnceAreDialledEverMoreSeldom`. The case passes with workers of 2c2f673d and of 42831560.

**Cost.** One small message for each link. A worker may notice an upgraded coordinator 1.6 s late, where it was 1 s.
