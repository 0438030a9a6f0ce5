# A dated row without keys counted as a look at the keys

Found by following the guide to a record with the binary.

**How it showed.** `id,users,observed_at` after the switch made a healthy resolver fail, as if it had been seen with only K1. `id,owner,observed_at` repeated April's look after the state was lost in May, turned a `no-go` into a `go`, and passed the gate as a newer observation. The manual says to date every row.

**Cause.** In a registered row an empty `anchors` is the default, and an update's rows were read in the same way.

**Fix.** In an update, a date is a look only if the row gives keys, or nothing else. The invented look had also been what closed the gate on a setting with a date in the future, which outranks all news until then. So dated settings now count towards the last evidence. Counting them as witnesses too, as was first tried, let a promised install pass for a past one.

**Tests.** `TestWhatFactsSayInEitherOrder`, `TestADatedSettingIsEvidenceOfThatDate`.
