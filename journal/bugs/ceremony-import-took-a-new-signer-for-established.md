# The ceremony import took a new key that already signs for an established one

Found by: a tester (clients).

**How it showed.** A response began with an old and a new key both signing. The plan dated neither, even against the `published_since` in `--plan`. Every default image then had the new key, and resolvers with fixed anchors were a false `go`.

**Cause.** Only keys that did not sign were dated.

**Fix.** Resolvers start with the first signers that the other plan starts from, or else with the one that stops first. Every other key is dated. The import is refused if that leaves no signer, or several that nothing tells apart.

**What failed.** A second tester (the importer's fixes) began a response at the switch, where the new key signs alone, and the old key was dated instead. The second fix let the old key sign until the start, and gave only a note where there was no such key or several signed throughout. A false `go` remained: the day on which the old key stopped was a guess, and it decides who finished the hold-down. Dating a lone signer at the start is no better, since it fails every resolver that has long since learned it.

**Test.** `TestANewKeyThatAlreadySignsIsDatedOrRefused`.

**Cost.** Such responses need the earlier ones beside them. Without `--plan`, a rollover that is given up takes the old key for the new one, which errs towards `no-go`. A lone signer that no file dates is what resolvers start with, as in any plan, and a note names it.
