# A copy of a promise brought back a date that had slipped

**Found by:** sending the late copy of [the last fix](slips-that-did-not-slip.md) in other ways, on the real program.

**How it showed.** A bank promised K2 before the switch, and then after it. Three ways turned that `no-go` into a `go`, although its irreversible step still needed a reason:

- The first promise came again, after the bank had made an unrelated one with an earlier date.
- It came again in a file that also had another owner's new promise.
- The late date, brought forward and then sent again, was taken for a repeat and not saved, because its mend also had an early install.

**Cause.** Only the command's test for a repeat kept a copy out, and it judged whole files by their first dates.

**Fix.** The rule is now in the drawing: an owner's copy of an earlier mend postpones others, but never counts itself. The test for a repeat only spares an entry, and goes by a mend's last date.

**Cost.** Two equal mends with a share of installs no longer reach more resolvers than one. `TestAMendsInstallsHaveDrawsOfTheirOwn` had such a pair, and now has two that differ.

**Test.** `TestACopyOfAPromiseOnlyEverPostpones`.
