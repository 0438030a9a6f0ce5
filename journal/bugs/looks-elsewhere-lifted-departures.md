# A look that was elsewhere hid or lifted a departure

Found by: two testers, with captures and servers of their own.

**How it showed.** A jump was hidden by one host's slow clock, or by the names of rotated files. A saved one was lifted by another site's captures, by a damaged file, by a later step that made the failing rate the usual one, or by a round without `--server`. One server lifted another's departure.

**Cause.** Each round stood alone, and merged the time of all its files.

**Fix.** A round reads what stands in the record. A saved jump lasts until its source is heard and signals no lack, and is held against its rate from before it. A server's departure lasts until that server is asked. Captures that end before the others are searched by themselves. The signers and the keys' names also come from the record, and a source's signal is its latest by time.

**Test.** `TestAJumpStandsUntilItsSourceIsHeardCalm`, `TestOneServersCapturesAreNoNewsOfAnother`, `TestAQuietSourceJumpsByItsLatestSignal`, `TestOnlyItsOwnServerLiftsADeparture` and `TestTheRunsNamesOfKeysCount`.

**Cost.** If a large source that jumped, or a server that departed, is gone for good, the step needs a reason.

**Left open.** Sites that share an address are not told apart. A source that sends no signals is taken for calm if it asks only once at another site, after the capture of its own has stopped: `TestOneQueryAtAnotherSiteLiftsNoJump` is expected to fail.
