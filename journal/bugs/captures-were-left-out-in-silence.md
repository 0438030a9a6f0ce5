# Sites, files and packets were left out without a word

Found by: tests with public captures and specifications.

**How it showed.** A site behind a VXLAN mirror gave no row and no note, and the rehearsal without its resolvers was a `go`. So did an unreadable file in a folder. A link beside its capture counted twice.

**Cause.** Only the sum of all files was checked. A folder's files were sniffed first, and any error meant "no capture". The decoder ignored whatever it did not know.

**Fix.** Every file of a folder is read, and one function accounts for each file and site. Every way out of the decoder counts its packet. A digest of each file's queries finds copies, also compressed ones.

**Test.** `TestEveryFileAndSiteCountsOnceOrIsNamed`, `TestMalformedPacketsAreCountedAndPassedOver`.

**Cost.** A site that nobody asks must be left off the command line. Files that overlap only in part still count twice.
