# Defaults that suit only the public root were taken for sound

Found by: a tester of the fix for private roots, with a real PowerDNS.

**How it showed.** Under `--root`, a PowerDNS validated although it had only IANA's anchors, or a default `dont-query` that holds the root's address. The real one gave SERVFAIL. Every BIND was `unknown`, for an untrue reason.

**Cause.** Built-in anchors stood for the plan's first signers whatever the root was, and only a stated setting could block the way. BIND's way was checked twice, the second time without its hints.

**Fix.** Under a private root, built-in anchors are `other`, unless the plan has a key of the public root. The defaults of `dont-query` and `do-not-query-localhost` are obstacles like any other. The way is checked once.

**Test.** `TestNoProgramComesWithAPrivateRootsKeys`, `TestEachProgramFindsItsWayToAPrivateRoot`.

**Cost.** A program that was rebuilt with a private root's keys needs its anchors in `--owners`.
