# A look that was elsewhere hid or lifted a departure

Found by: two testers, with captures and servers of their own.

**How it showed.** A jump was hidden by one host's slow clock, or by the names of rotated files. A saved one was lifted by another site's captures, by a damaged file, by a later step that made the failing rate the usual one, or by a round without `--server`. One server lifted another's departure.

**Cause.** Each round stood alone, and merged the time of all its files.

**Fix.** A round reads what stands in the record. A saved jump lasts until its source is heard and signals no lack, and is held against its rate from before it. A server's departure lasts until that server is asked. Captures that end before the others are searched by themselves. The signers and the keys' names also come from the record, and a source's signal is its latest by time.

**Test.** `TestAJumpStandsUntilItsSourceIsHeardCalm`, `TestOneServersCapturesAreNoNewsOfAnother`, `TestAQuietSourceJumpsByItsLatestSignal`, `TestOnlyItsOwnServerLiftsADeparture` and `TestTheRunsNamesOfKeysCount`.

**Cost.** If a large source that jumped, or a server that departed, is gone for good, the step needs a reason.

**A later fix.** A source that sends no signals was taken for calm if it asked once at another site, after the capture of its own had stopped. A departure now saves its `places`: the subfolder and the server's address where each source was loudest. Its jumps stand until captures from all of those go on. Sites that share both an address and a folder cannot be told apart. For them, a source must signal a signer, or be heard in two hours without a storm just before. That stops a stray query, but not a steady trickle. Counting only the queries since the last save was rejected, since a running `watch` saves more often than a healthy resolver asks. The tests are `TestOneQueryAtAnotherSiteLiftsNoJump` and the seeded `TestOnlyCapturesOfItsOwnSiteLiftAJump`. A repaired resolver without signals now lifts its jump up to three fetches later, and a site that is gone costs a reason.

**What a tester found in that fix.**

| Find | Rule now | Test |
|---|---|---|
| Folder names without a letter were taken for dates. So sites named by address were one place, and `2027-01-06T10` was a site. | No name is interpreted. The place is the first subfolder, or a deeper one if two captures of one server ran at once below it. | `TestFoldersThatDifferOnlyInDatesAreOnePlace` |
| A jump that only the gate's margin made a departure had no place. | Every jump saves its place, and is carried on until that is captured. | `TestAJumpWithinTheLimitLastsUntilItsSourceIsCalm` |
| A look of the last release has no place, which meant any. | It is found in the files. If those are gone, only captures outside any subfolder lift it. | `TestAJumpThatWasSavedWithoutItsPlaceIsNotLiftedElsewhere` |
| One packet lifted a jump: any signal while the signers' tags were unknown, or a fetch after older or slowly failing hours. | A signal counts only if the tags are known. Both hours must follow the first saving, and a lone fetch must not follow busy hours. | `TestOnePacketLiftsNoJump` |

Telling sites apart by their packets alone was rejected: they share the server's address, and can share their sources. Carrying every small jump until its source is heard was rejected too, since sources that come and go would add up to a departure.

**Cost.** Folders by date directly in the watched one are different places. While any saved place is not captured, all later jumps are carried on with it, and can add up to a needless reason.

That still lost jumps in seven ways, and [one rule](../one-rule-for-jumps.md) has replaced these cases.
