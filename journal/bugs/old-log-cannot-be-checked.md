# A log of d9cac0c3 needs a reason after `--new-model`

Found by: a tester of the upgrade.

**How it showed.** A sound log was saved with `--key`, and the record was carried over. `revoke` then needed a reason: "part of the record cannot be checked".

**Cause.** That release kept no names of tags, so its logs cannot be compared again. The gate accepts that while the population is the same, and told so by its hash, which `--new-model` changes.

**Fix.** An amendment whose one change is the model leaves the population the same. After any other change, the log must still be saved again with `--key`.

**Test.** `TestANewModelAloneLeavesTheResolversOfAnOldLog`.
