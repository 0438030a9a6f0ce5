# A shared signal gave back a lost key

**Found by:** a tester, by plain use of the command line.

**How it showed.** A resolver was seen with the new key, and then lost it at a restart or a reinstall. Its sound neighbour at the same address signalled both keys, and the `no-go` became a `go`.

**Cause.** A shared signal counted as a full look if the row had last been seen with its keys.

**Fix.** Shared good news of a new key never counts. Bad news that comes with a new key is only a doubt, if the row may lose keys. Shared signals are weighed again after any fact but a label, where that used to follow only looks.

**Test.** `TestASharedSignalGivesBackNoKeyThatMayBeLost`, seen to fail before.

**Cost.** Where resolvers share an address, a lack lasts until a copy of the files. An update of a row that has signals lists every id once.
