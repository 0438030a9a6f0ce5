# Small newcomers hid a stranger's jump

**Found by:** swapping a jump and an update in a test of the gate.

**How it showed.** A source that is not registered jumped. The gate objected if that was saved before 200 resolvers without users joined, and not if it was saved after.

**Cause.** A stranger counts with the users of a mean resolver, and the gate took the present mean.

**Fix.** Each amendment saves the highest mean so far with its stakes, and the gate's margin carries it. It ends with the other stakes, once a reason has answered for them. This had been rejected for its cost. But a saved jump outlasts any amendment, so no lower weight gives both orders one answer.

**Tests.** `TestNewcomersHideNoStrangersJump`, and the seeded `TestAStrangersJumpObjectsInBothOrdersOrInNeither`.

**Cost.** A record that began with a few large rows objects to any stranger's jump, until that source is registered or calm. `watch` itself knows only the present mean. Amendments that an earlier release saved did not keep theirs.
