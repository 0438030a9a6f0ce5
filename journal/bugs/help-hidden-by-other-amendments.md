# Other amendments hide help that came before the bad news

Found by: a tester of the gate.

**How it showed.** A fixed anchor made up for later bad news, and `revoke` needed a reason. The objection vanished when a group was added, when the setting was repeated with a newer date, or when a second help followed. Help in a whole `--population` never raised it.

**Cause.** The gate left an amendment out only if the two populations differed by updates alone. It left out one, or all up to it, and so kept a later help or dropped the bad news too.

**Fix.** An amendment is left out resolver by resolver, whichever way it came, together with later repeats of what was new in it. The gate also leaves out sets of amendments.

**Test.** `TestNoOtherAmendmentHidesHelpThatCameFirst` and `TestAWholePopulationNeedsAReasonJustIfTheGoNeedsIt`.

**Cost.** Up to 32 more trials, each of at most 4,096 resolvers. That is every set of up to five amendments, but not of more.
