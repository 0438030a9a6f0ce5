# Previewing an amendment

**The problem.** An amendment replaces whole files and stays in the record. An old plan file took an outage out again and turned a `no-go` into a `go`, and only afterwards did the report say "changed the sites". A refusal named the part that differed, but not how.

**What a preview must know.** The objections depend on the ledger (turns, routine, promises), on reports that do not exist yet, and on what the service finds in plans, populations and saved logs. A second copy of any of those rules would drift from the gate.

| Option | Why not, or why |
|---|---|
| Say "needs a reason" unless the amendment is routine and all is a `go` | It misses turns, loosened limits, lost users and lags that the amendment uncovers. In 150 drawn records, 37 of 250 amendments were turns. |
| Amend a branch, and read its report | A branch is a rehearsal, which has no gate. |
| A scratch ledger that takes writes, with coordinators sealing into it | Sealing puts records into the section that it shares with the real ledger, so it would need an overlay of the disk. |
| **Apply the command to a copy of the run, and give it the reports of a branch** | Chosen. It is what `step --dry-run` does for another date. |

**The design.** `TryAmend` is `Amend` with another last step, and the command line only swaps that one call, so every form takes the same way and meets the same refusals. `Store.Foresee` applies the command to a copy, enters the branch's reports, and saves the reversible steps that lead up to the gate, on their planned dates. It returns a store with only that run, which takes no write. The service then asks that store what it asks for any report: `object`.

The changed values compare the documents that `journal --inputs` writes, by one function that also words the refusals. Rows are compared cell by cell, and lists are cut at 1,000.

**What it costs.** A dry run is one rehearsal of the amended inputs, and leaves that branch in the journal. It reads every row of both populations, even for a small update. With a million rows on four cores, that of 1,000 changed rows took 1.6 s, where the amendment takes 0.5 s, and 0.3 s after it. Reading the rows was 4.4 processor seconds of that, on the replica.

**The check.** `TestADryRunSaysWhatTheAmendmentThenDoes` draws amendments from every field of the schemas, for real rollovers on one or two seeds and for rehearsals, some before the last reports have come. It makes each after its dry run, and compares the refusal, the entries, the inputs, the decisions and the changed cells. Then it steps up to the gate and compares the objections. 758 saved and 1,352 refused amendments of 400 fresh records agreed. In one, the test had wrongly expected a lost fact from a row that gives none. `TestADryRunComparesTheSavedLogsAsTheGateThenDoes` compares the objections of records with saved logs on real nodes, which agreed for 625 amendments.
