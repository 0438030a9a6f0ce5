# A program's own anchor passed for a private key

Found by: a tester of `import state`.

**How it showed.** Without `--root`, a host with only its built-in anchors validated, although the plan had other real keys.

**Cause.** Only `--root` made a root private.

**Fix.** Real keys that are not the public root's do so too, unless the host has stored state. Without that exception, the tutorial's BIND lost its anchor.

**Test.** `TestAPlansOwnKeysShowThatTheRootIsPrivate`. The importer's tests let a made-up key stand in for the public one, and now say so by its tag.

**Cost.** None.
