# The plan's first signer passed for a built-in key

**Found by:** a plan that begins between the public root's switch to 38696 and the revocation of 20326.

**How it showed.** A PowerDNS Recursor 4.8.8, which has only 20326, validated in every phase. In a plan that begins earlier, a 5.2.4 was `unknown`, although it has both keys and its owner had sent the version.

**Cause.** The import gave each image the initial signers, since the host "would be failing already" without them. Nothing shows that it is not. The release was never read for its keys.

**Fix.** An image that no file lists has what its release shipped, and otherwise only the plan's oldest key. The table of releases comes from the tags of `pdns/root-dnssec.hh`, `bind.keys` and `resolved-dns-trust-anchor.c`. Debian 12's and 13's programs hold just the keys that it predicts.

**The same mistake elsewhere.** The image under a stored state was guessed in the same way, or taken to be the stored keys, so losing that state did no harm. Without `--plan`, a row took the initial signers of whatever plan it later met. It now has no candidates.

**Left out.** Debian's Knot and dnsmasq read their keys from another package's file, which an owner can send. A BIND without its state stays opaque in any release, since a state outranks the image.

**Tests.** `TestAnImageHasAKeyOnlyOnEvidence`.
