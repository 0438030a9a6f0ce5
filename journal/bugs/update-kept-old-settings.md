# An update kept settings that the owner had taken out

Found by: the review of d138f83.

**How it showed.** A host that had dropped its larger buffer kept it after `amend --update`, and a `no-go` stayed a `go`.

**Cause.** The importer left defaults empty, and an empty cell gives an update nothing.

**Fix.** The importer writes out the defaults that a configuration settles, except where the user's own profile or candidates decide them. A dated update that assumes `updates` or `upstream` replaces a stored `automatic` or `none`, so that the mark is not lost.

**Test.** `TestAfterAnUpdateAHostIsWhatItsNewFilesShow`, over every pair of the fixtures' configurations. It leaves out pairs in which a stored answer outlasts an assumption, as it is meant to.

**Cost.** Imports have more columns. An import resets a `tcp: false` that was given by hand, unless `--owners` gives it again.

**A tester of the fix found** that a host imported without its cache got `forward_first: false` against its files, so that an update made it fail. The field now follows the files, whoever the forwarder is. `TestForwardFirstIsWrittenWhoeverTheForwarderIs` shows it.
