# `ca.pem` trusted retired authorities, and exports knew no revocations

Found by: reading the manual, and a test of the operator's tools on real processes.

**How it showed.** `curl` trusted a server of a retired authority. An export that a revoked key had signed verified. An honest export from during a rotation did not, for an auditor with the old folder.

**Cause.** One file served TLS and old exports, and `--verify` read nothing else.

**Fix.** `--finish` moves the old authority to `retired.json`, with the keys that replicas were really given. `--verify` reads both lists, accepts an endorsed successor, and demands the last head for any other signer. Refusing all exports of a retired authority would have been simpler, but each rotation would then spoil the archive.

**Test.** `TestWhoseSignatureCounts`, `TestNoFileOfTrustHoldsARetiredAuthority`, `TestAnExportOfARevokedKeyNeedsItsHead`.

**Cost.** An export of a replica that was later removed, or replaced by a recovery, needs `--head`. A replica's own key that leaked with the authority must be revoked by name.
