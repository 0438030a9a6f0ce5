# Killed tools could not be repeated

Found by: tests on real processes.

**How it showed.** A repeated `cluster add` wrote no folder, and a repeated `recover` refused a survivor. After a removal that was cut short, `up` never became ready. An `add` that exited 2 for a damaged list was saved, and its repeat added a second node.

**Cause.** Each took one of its early writes for proof of the later ones.

**Fix.** A mark stands for as long as a member's folder is being written. `recover` passes over a journal that it has set aside. `up` asks the replicas who is removed. Damage is looked for first, and a failure after the journal's answer exits 4.

**Test.** The three tests `...CanBeKilledAnywhere` kill each tool after each of its changes on disk, some 240 in all. They also found that a kill could leave new ports in only some members' files. Also `TestUpStartsAfterARemovalThatItsFolderMissed` and `TestADamagedListStopsAnAdditionBeforeItIsSaved`.
