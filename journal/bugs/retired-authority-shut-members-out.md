# A retired authority could shut out current members

Found by: reading the code.

**How it showed.** Whoever held a retired authority's key could certify the public key of a current member, and show that certificate to a node. The handshake failed, but the node refused the real member from then on, until it restarted.

**Cause.** `checkChain` noted that a *key* falls with its issuer, before TLS had proved anything. But the issuer belongs to a certificate, and anybody can certify any key.

**Fix.** The table is gone. `pki.Holder` is worked out from the chain that a connection shows. The issuer is the authority that the certificate names, and the chain is verified against that one alone. A table by certificate would have been right too, but a thief could fill the memory with it.

**Test.** `TestARetiredAuthorityCannotTieOtherKeysToItself`.

**Cost.** One more hash for each request.
