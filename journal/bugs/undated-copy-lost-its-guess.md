# An undated copy without its state lost its guess in an update

Found by: a tester (the second round of fixes).

**How it showed.** A BIND had validation off. Its next copy had both keys, no state and no date, so it assumed `updates`. After `amend --update` the `go` was not marked as guessed, and `revoke` needed no reason.

**Cause.** The stored default, `updates: automatic`, gave way to an assumption only in a dated row. Otherwise it passed for the answer.

**Fix.** `yieldDefaults` also applies to any copy without its state.

**Test.** `TestACopyWithoutItsStateNeverHelps` has that pair, and undated copies among its random ones.

**Cost.** An undated copy that assumes `updates` or `upstream` now brings back the guess, as a dated one did.
