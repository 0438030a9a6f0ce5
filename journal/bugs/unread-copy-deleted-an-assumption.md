# A copy that was not understood deleted an assumption, and closed the gate

Found by: a tester (the second round of fixes).

**How it showed.** An Unbound had a state and an unidentified forwarder. One later copy lacked `root.key`. Although the next was whole, reports said that an amendment had deleted what was assumed, and `revoke` needed a reason.

**Cause.** That copy's `assumed` replaced the stored `upstream`. Only a newer date excuses that, and such a copy no longer brings one.

**Fix.** A copy without its state that says nothing of the upstream leaves that assumption in place. Not counting the loss was rejected: the assumption could then be deleted in two steps.

**Test.** `TestAnUpdateGivesWhatTheEditedInventoryWould`, "one that is not understood".

**Cost.** None.
