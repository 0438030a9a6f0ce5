# Revoking a member

**Problem.** A leaked key meant a new cluster. A revocation must take effect within seconds, on open connections too, and outlive restarts and lost disks.

**Options.** Only the chosen ones were built ("Add cluster revoke", 23703c9).

| Question | Rejected | Chosen |
|---|---|---|
| Where it is kept | An X.509 revocation list: existing authorities lack the key usage to sign one, and a file must be handed round | The journal, as a command that belongs to no run |
| What it names | The member's name: a replica's is fixed for life, so it could never come back. The certificate's hash: its holder can respell an ECDSA signature | The hash of the public key. The folder remembers the keys that `cluster move` replaced. |
| Who may | Any operator: a thief could shut out the replicas | The role `admin`, whose certificate is made in memory from the authority's key |
| Where the last operator is counted | In the command line: two revocations at once would each count on the other's member | In the ledger. The command lists the others' keys, so a refusal also holds for every copy of it. |
| How a node learns | From its own ledger alone: an empty disk or a partition would admit the key again. A read barrier for each call: one more round trip on every request | It reads the list each second, through a barrier, and admits nobody by one older than two seconds |
| How it is refused | In the TLS handshake: the client sees a network failure, and retries for 30 seconds | With 403 and the reason. A call or stream in progress has its connection closed. |

The command waits out those two seconds, so it took 2.04 s on three replicas on loopback. The journal gets one read a second from each replica and coordinator, and none from workers.

**The price.** A coordinator that cannot reach the journal takes no new links. Status, health, metrics and Raft's own messages must work without a quorum, so they go by the last list: a replica with an empty disk answers those for a revoked key until it has caught up.

**What went wrong.** A revoked replica was meant to stop when it found its own key in its ledger. In the test of a replica that comes back with a new key, it never did. First its barrier failed, because the others had already cut it off. Once that was mended, it stopped, started again without knowing that the entry was committed, and waited for ever. Now the refusal carries a header, and any node that is told so stops.
