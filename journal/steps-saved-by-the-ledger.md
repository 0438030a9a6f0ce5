# Who saves a rehearsal's steps

**Problem.** `rehearse` saves each step and waits for each report, and must go on when its client or its coordinator dies. The engine computes a whole plan in about the time of one phase, so all the reports exist at once and the journal's writes are all that is left to wait for.

**Options.**

| Who saves the steps | Writes for six steps | Time |
|---|---|---|
| The client or the coordinator, one write for each step and each seal | 15 | 5.8, 6.1, 7.4 ms |
| The ledger, when a seal arrives and the run's target is further on | 3 | 1.8, 1.7, 1.8 ms |

The times are three runs of `go test ./internal/journal -bench RehearsalWrites`, which keeps both designs: one replica, small reports, a busy 32-core Xeon. Both counts include the registration and the claim. With five replicas each write also costs a round trip. That was not measured.

**Choice.** The ledger. The milliseconds mattered less than this: a coordinator needs no right to write steps, so every step in the journal is either an operator's command or follows from an operator's target. There is also one gate, `book.saveStep`, for explicit steps, automatic steps and the steps that a branch copies. A branch whose reports are missing therefore stops before an irreversible step that its parent has taken, and goes on when they are sealed.

**The ledger never parses a plan.** The service reduces a plan and a population to an outline: step names, which are irreversible, and a key for each phase. An amendment supersedes the seals whose keys differ, with no rules about dates or signers in the ledger. Reports are hashed and kept as the bytes that the coordinator sent. Decoding and encoding them again would make an entry's hash depend on the fields that a release happens to know.

**Size.** A sweep of 1,000 seeds of the two-year example plan, with 220 resolvers, grew a backup from 27.4 to 36.3 MB: 8.9 kB a run. One replica's anonymous memory went from 56 to 79 MB. Reports that list more groups are larger.

**Checks.** With the gate removed, or the check of a seal's key, both the scripts and the property test fail. With the epoch fence removed only the script `epoch.txt` fails: the property test's coordinators all compute right answers, so it cannot tell who sealed.
