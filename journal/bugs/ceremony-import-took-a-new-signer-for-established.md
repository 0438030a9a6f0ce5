# The ceremony import took a new key that already signs for an established one

Found by: a tester (clients).

**How it showed.** A response began with an old and a new key both signing. The plan dated neither, even against the `published_since` in `--plan`. Every default image then had the new key, and resolvers with fixed anchors were a false `go`.

**Cause.** Only keys that did not sign were dated.

**Fix.** Of several first signers, each keeps the other plan's date. Without one, a key is new if it signs beside one of that plan's, or outlasts another signer. Each case has a note, also the one in which nothing shows which is new.

A second tester (the importer's fixes) began a response at the switch, where the new key signs alone, and the old key was dated instead. A plan dates a signer only beside an older one. So a key that the other plan shows to be older now signs until a switch at the very start. If the response has no such key, or the other plan lacks the signer, there is only a note: dating it at the start would fail every resolver that has long since learned it.

**Test.** `TestANewKeyThatAlreadySignsIsDated`.

**Cost.** Without `--plan`, a rollover that is given up takes the old key for the new one. That errs towards `no-go`, and the note names the key.
