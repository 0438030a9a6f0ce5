# A copy of a host without its state erased the state that had been read

Found by: a tester (clients), and then a tester (the importer's fixes).

**How it showed.** A BIND had both keys in its configuration, and a state without the new one: `no-go`. A later copy lacked the state. After `amend --update` the forecast was a `go`, with no guess and no turn, and `revoke` needed no reason.

**Cause.** A row with `anchors` and `observed_at` counted as a whole observation, and so cleared `learned`. Only the evidence differed, so the amendment was exempt.

**What failed.** The first fix ignored such a row's image and date. That gave a new false `go` when the image had lost the new key. The state was also still erased by another release of the same program or by a doubted copy, and undated by a candidate. That fix left these pairs out of a test.

**Fix.** One rule, in `update_stateless.go`: such a copy makes a row worse by what it shows, and never better by what it leaves out. The state, its date and any stuck candidate stay, and the image keeps only the keys that both have. The importer marks every such row, also a doubted one or one with validation off.

**Tests.** `TestACopyWithoutItsStateNeverHelps` rehearses seeded pairs and triples of copies. None may stand better than its last files with the last state that was read, and healthy ones stay healthy. `TestAfterAnUpdateAHostIsWhatItsNewFilesShow` compares those pairs again, in every field.

**Cost.** Until the state is sent, a key that was added to the image does not count, and `--set updates=automatic` does not lift a stuck candidate. A key that the image has lost counts as lost from the stored date, which may spoil a past phase. Reports on hosts imported with `--set updates=automatic` gain the sentence that no state was read.
