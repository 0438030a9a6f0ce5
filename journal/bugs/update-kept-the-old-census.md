# An update kept the old census

Found by: a tester of the play, and the review of d9cac0c3.

**How it showed.** After one forwarder was added, `journal --verify --rehearse` refused an honest record. A run with `--play-all` was a `go` without a played query, since a deleted run had had its name.

**Cause.** `Revision.Upholds` kept the whole earlier solution if the changed rows sent the same queries. But thresholds depend on the number of resolvers, and the play on the run's effort.

**Fix.** The shortcut is gone. Every update revises the census's sheets, and solves the load anew.

**Test.** `TestAnUpdateThatChangesNoQueryRevisesTheCensus`.

**Cost.** An update that changes no query now takes as long as one that does.
