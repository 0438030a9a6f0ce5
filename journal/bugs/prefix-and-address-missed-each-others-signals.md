# A prefix and an address missed each other's signals

**Found by:** a tester, by plain use of the command line in several orders.

**How it showed.** An address signalled only the old key after the switch, and a row of 5,000 users validated, so `revoke` needed no reason. That row was:

- its /24, if the address had signalled before that was added, or if the signal came from a capture or with `users`;
- the address itself, added after its signal had gone to the /24;
- a second program at the address, added by `amend --population`.

**Cause.** Who hears a signal was decided apart for a new signal, a new row and a new population. Each had its own exceptions, and the last asked nothing.

**Fix.** A signal counts against its prefix whenever nothing but signals is known of its address. A new address takes its prefix's signals as shared ones, since the prefix does not say who sent them. A new population, like added rows before, is refused if a row that it adds would need signals. So is a registration with a prefix in one file and signals from it in another. A change of model hands older prefixes what they missed.

**Rejected.** Giving every prefix the bad news of all its addresses. No order could then matter, but one known host would fail its whole network.

**Tests.** The seeded `TestABadSignalReachesThePrefixOrTheAddressInAnyOrder`, `TestANewPopulationMissesNoSignal` and `TestARegisteredSignalCannotMissItsPrefix`, each seen to fail before. One row of `TestASignalIsRetractedFromThePrefixThatGotIt` demanded that a signal which was sent twice outlast its retraction. The two orders now store the same facts, so it demands that it goes.

**Cost.** The two refusals are new. A healthy address that was added late became `unknown`, until [the prefix kept its senders](../senders-of-a-prefix.md).
