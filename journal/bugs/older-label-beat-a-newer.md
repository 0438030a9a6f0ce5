# An older label beat a newer one

**Found by** tests of a real rollover's record through the command line.

**How it showed.** January's 100 users replaced the 50,000 that were registered for March. A resolver could not return to the group `inventory`.

**Cause.** A shortcut for listings dropped the date of a registered row's users, owner and group. The default group was stored as no value.

**Fix.** The shortcut is deleted, and a group that an operator names is a fact. Listing an updated inventory now derives whole rows, which is slower.

**Tests.** `TestTheLatestLabelStands`.
