# A look gave a second sighting that the path forbade

**Found by** tests through the command line.

**How it showed.** An Unbound without TCP failed for good, but validated once a true look showed its pending key.

**Cause.** A second probe was taken to succeed if the root served, whatever the reply's size, the loss or the clock.

**Fix.** Each of those, and a change of settings, leaves the key unsure until a probe verifies it.

**Tests.** `TestAPendingKeyWasNotSeenAgainThroughALostPath`.
