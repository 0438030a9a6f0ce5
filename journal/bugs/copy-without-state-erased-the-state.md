# A copy of a host without its state erased the state that had been read

Found by: a tester (clients).

**How it showed.** A BIND had both keys in its configuration, and a state without the new one: `no-go`. A later copy lacked the state. After `amend --update` the forecast was a `go`, with no guess and no turn, and `revoke` needed no reason.

**Cause.** A row with `anchors` and `observed_at` counted as a whole observation, and so cleared `learned`. Only the evidence differed, so the amendment was exempt.

**Fix.** A row whose `assumed` says that no state was read leaves the same program's stored observation as it is. The importer now always says so, also where `updates` is given or the row is opaque for another reason.

**Test.** `TestACopyWithoutItsStateLeavesTheStateThatWasRead`. `TestAfterAnUpdateAHostIsWhatItsNewFilesShow` now leaves such pairs out, since it asked for the erasure.

**Cost.** Such an update does not bring its new image either. Reports on hosts imported with `--set updates=automatic` gain the sentence that no state was read.
