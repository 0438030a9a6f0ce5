# Only later evidence lifts a saved lag or jump

**Problem.** The review of the kept logs decided which amendments may lift a saved lag (`accountsFor`, `mayBeDiluted`, `isStuckWithout`), and a check of the 32 newest logs decided which namings of tags may. Each fix covered one sequence. Four cases still opened the gate, and four known issues were needless reasons of the same code.

**Rule.** A comparison may add any objection. It lifts one only for a later log or capture, a corrected tag, or a newer observation of each awaited resolver. Four parts carry that:

| Part | Where |
|---|---|
| Comparing a lag's own day again, in the review or by `observe --save`, returns the saved lag unless there are more signals, other names or those observations. | `observe/held.go` |
| An awaited resolver owes the keys that were published when it lagged, whatever its forecast has become. | `owed` in `observe/witness.go` |
| After any change of names, every published key needs a tag, and a lack of any counts. | `observe/names.go` |
| A finding without its log objects, unless no finding lags or lacks and the population is the same. | `observe/posted.go` |

**Options for names.**

- *Refuse every change.* One mix-up on the first day would then misread all later logs, which is a false `go`.
- *Allow a change if the logs are given again,* as before. A wrong swap with all logs looks exactly like a correction, and lifted the lag.
- *A signal shows a key only with every tag that the key has had.* After the revocation every healthy resolver would lag for good.
- *Count a lack of any key* (chosen). A signal with too few tags lacks some key under any names, so no sequence needs checking. The earlier refusal stays, since it tells of a slip at once.

It cannot help if the only naming is wrong. [A foreign tag](bugs/foreign-tag-passed-for-a-key.md) and [a change of names after an amendment](bugs/old-log-lifted-a-lag-of-shares.md) each needed one more condition.

**Options for posted findings.**

- *Name addresses in the finding.* That mends the neighbour, but not the newcomer, nor wrong names.
- *Always object.* The simplest, and the same in any order. But a healthy record that posts its findings would need a reason, with no gain.
- *Object once it could matter* (chosen). The sum of posted and kept lacks went with it.

**Wrong guess.** The first two parts seemed one. With only the first, the property test lifted the lag in 5 of 40 sequences: after `updates: manual` or `validation: off`, a later signal without the key agreed with the forecast, and so counted as news. One of 400 later sequences showed that a posted finding could end the wait for an address, so every lag in the record counts as awaiting, and not only those that stand. Two of 1,000 more showed that a posted lag leaves the names in doubt for good, and that a tag can be corrected by a later log than the one that it misread. Four of 2,400 let a neighbour in a kept log end the wait of a posted lag, so such a prefix is not heard until a log shows which address lacks the key.

**Price.** A lag stays beside a `no-go` that has its lack, and after added users or a corrected guess, until the next evidence. A lag of small resolvers awaits nobody, so only a log lifts it.

**Test.** `TestOnlyLaterEvidenceLiftsASavedLag` draws logs, namings, posted findings and amendments around a source that never signals the key, and then mends it. `-records N` runs 2N sequences. 3,600 passed after the last fix, of which 1,200 were new. The code before the rule fails 17 of the first 40.
