# Only the ledger says that nothing was saved

**Problem.** An operator was revoked during `step revoke`. The replica hung up, the client asked again, and the certificate check answered 403, which is exit code 3: nothing was saved. But the step was saved, and over a slow link it was saved after the refusal and after the revocation. This was the second fault of its kind. The first ([final-refusals.md](final-refusals.md)) was mended for two kinds of error in one layer, and other layers went on speaking for the ledger.

| Who spoke | What was wrong | Now |
|---|---|---|
| The certificate check | It knew nothing of the write's other copies. | A command carries its sender's key, and the ledger refuses it once that is revoked. So what the ledger recalls of a revoked key is final, and the check asks it. |
| The service, on bad input | Only refusals and unknown names were withdrawn. | Every error that promises "nothing was saved" is withdrawn first, in `Local.attempt`. |
| The service's four shortcuts for repeats | They answered with whichever run had the name. | There is one, and it is the ledger's own function. |
| The command, while it waited | A 403 after a saved write became exit code 3. | It notes each saved write, and then exits with 4. |
| Each of the ledger's rules | Each remembered its request id, or forgot to when it changed nothing. | `Ledger.decide` remembers every one. |

**A revoked key's repeat.** Three ways were weighed, and only the last was built (1d326b2). Letting the write through to the log would let a stolen key fill it. Having the client call any 403 after a lost answer "unknown" would not help a program that uses HTTP. Looking the request id up costs no write, and shows the caller only the run's name.

**A run's identity** is the journal's version just before it was registered, which every release has stored. A write that began before a deletion is refused for that name, so no request needs a new field. A waiter compares that number with the last version that it saw, which also works with a replica that does not send it.

**A deleted run ended a waiting command with exit code 2**, though its write had been saved. It is [now 3, with a report](bugs/saved-write-said-nothing-was-saved.md). Exit code 4 would tell a script to repeat `step revoke`, on whichever run has the name by then.

**Forgetting.** Answers are dropped after 65,536 versions. A request that says when it began is then simply too old. The trouble is one that has only a random id.

| Option | Why not, or what it costs |
|---|---|
| Forget its id too | A late copy acts twice. |
| Keep such ids for ever, or as long as their run | The first still grows, and the second is the very fault of a reused name. |
| Demand `since` | It breaks the programs that follow the manual. |
| Put such ids in a Bloom filter of 1 MiB | By calculation it turns away one new id in 50 million after 100,000 ids, and one in 50 after a million. It never lets an old one act. |

The last was built. The command line's ids hold their version and never enter the filter, and a program can do the same. A forgotten request is answered with status 500, because 409 would promise that nothing was saved, and 503 would be repeated for ever.

**Shared chunks.** A client skips the chunks that the journal has, and a deletion may take them before its write arrives. Leases on chunks would cost a replicated write for each upload, and keep a deletion from freeing space. The client sends them again instead.

**How it was checked.** Each fault has a test that fails on 76e6ec1. The commands of 200 simulated schedules, 32,254 in all, were rewritten in formats 1 and 2 and applied by both releases. Whether each succeeded, the version after it and the final checkpoints were all equal.

**What went wrong.** The simulation at first did not catch a ledger that lets a copy outlive its repeat's refusal. Its steps kept the position that their operator had read, so late copies were stale anyway. The service decides a step on the run as it stands when the copy arrives, and now the simulation does too.
