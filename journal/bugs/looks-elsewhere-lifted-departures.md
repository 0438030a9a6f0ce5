# A look that was elsewhere hid or lifted a departure

Found by: two testers, with captures and servers of their own.

**How it showed.** A jump was hidden by one host's slow clock, or by the names of rotated files. A saved one was lifted by another site's captures, by a damaged file, by a later step that made the failing rate the usual one, or by a round without `--server`. One server lifted another's departure.

**Cause.** Each round stood alone, and merged the time of all its files.

**Fix.** A round reads what stands in the record. A saved jump lasts until its source is heard and signals no lack, and is held against its rate from before it. A server's departure lasts until that server is asked. Captures that end before the others are searched by themselves. The signers and the keys' names also come from the record, and a source's signal is its latest by time.

**Test.** `TestAJumpStandsUntilItsSourceIsHeardCalm`, `TestOneServersCapturesAreNoNewsOfAnother`, `TestAQuietSourceJumpsByItsLatestSignal`, `TestOnlyItsOwnServerLiftsADeparture` and `TestTheRunsNamesOfKeysCount`.

**Cost.** If a large source that jumped, or a server that departed, is gone for good, the step needs a reason.

**A later fix.** A source that sends no signals was taken for calm if it asked once at another site, after the capture of its own had stopped. A departure now saves its `places`: the subfolder and the server's address where each source was loudest. Its jumps stand until captures from all of those go on. Names without a letter do not count, so folders by date are one place. Sites that share both an address and a folder cannot be told apart. For them, a source must signal a signer, or be heard in two hours without a storm just before. That stops a stray query, but not a steady trickle. Counting only the queries since the last save was rejected, since a running `watch` saves more often than a healthy resolver asks. The tests are `TestOneQueryAtAnotherSiteLiftsNoJump` and the seeded `TestOnlyCapturesOfItsOwnSiteLiftAJump`. A repaired resolver without signals now lifts its jump up to three fetches later, and a site that is gone costs a reason.
