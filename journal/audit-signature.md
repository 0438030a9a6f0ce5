# The audit record is JSON, with a signature of its head

**Problem.** Anybody who rewrote an export could recompute its hashes, and it named plans and populations that it did not hold. An auditor needs one file that can be checked, and rehearsed again, with no cluster.

**Options.** Only the last option for each question was built, so the others have no figures.

| Question | Option | For and against |
|---|---|---|
| The container | A zip or tar archive | Smaller by the quarter that base64 costs. But every program that reads an export as JSON breaks, and an archive can repeat a name too. |
| | The same JSON, with more members | `jq .entries` goes on working. Plans and reports are strings, so indenting the file anew keeps their bytes. |
| What is signed | The file's bytes | The replica must assemble or receive the whole inventory, and a tool that sorts the members breaks the signature. |
| | The run's name, its head and the time | The head already covers everything by hash. The replica signs about 120 bytes. |
| The format | CMS | `openssl cms` reads it, but Go's standard library has none. |
| | A bare ECDSA signature | No dependency, but a format of our own, without the certificate. |
| | JWS (RFC 7515), by go-jose | One string that carries the certificate, and most languages can read it. |
| The key | The authority's | It never reaches a node, and should not. |
| | The answering replica's | It exists in every cluster, embedded ones and those of earlier releases included. The verifier demands the replica role, since any member can sign. |

**Choice.** The last of each ("Export a signed audit record, and verify it offline", 3b13ed3). With an inventory of 2,000,000 rows (85 MB of CSV) and the textbook plan, the record is 40 MB. Exporting took 0.5 s, verifying 0.1 s, and verifying with `--rehearse --inputs` 3.5 s: one run each, embedded, on 32 busy cores. OpenSSL accepted one record's certificate and signature.

**What it does not prove.** One replica's key is enough to sign, and an offline check knows nothing of revocations. Signatures of a majority would close the first gap, but not against the holder of the authority, who can issue them all. A head that was noted elsewhere closes both.

**What went wrong.** The first check against added members compared how often each token occurs. One edit could hide another: drop an empty note here, and repeat a note there. The export must now equal what was decoded from it, as canonical JSON ("Refuse an export with a repeated or unknown member", cabdd8f). Canonical JSON rounds whole numbers to floats unless told not to, and a seed has 64 bits.
