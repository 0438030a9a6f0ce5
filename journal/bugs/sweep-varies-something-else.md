# `sweep --vary` rehearsed something other than what was asked

Found by: the review of d138f83.

**How it showed.** `installs.at=+30d` was rehearsed as day 30. A mistyped profile or key gave rows that were all a `go`. In a mix of the values 2 and 1, `sensitivity` varied the wrong choice.

**Cause.** The editor wrote each value into the YAML as it stood, added any name that a map lacked, and took the first item whose label or position matched.

**Fix.** A value with a sign shifts the time that the file has, or is refused. Keys and profiles are never added. The longest label wins over a position, and `#2` is always a position.

**Tests.** `TestASettingChangesWhatItNames`, `TestASettingThatWouldVarySomethingElseIsRefused` and `TestEachChoiceHasAPathOfItsOwn` in `internal/study/sweep`.

**Cost.** A time before the start, such as `born=-30d`, must be written as a date. A sweep can no longer define a key or a profile.

**A tester of the fix found** that `-10d..20d/15d` held one shift and two times, and that `sensitivity` printed a negative time which `sweep` took for a shift. Such a range is refused, and a time before the start is printed as a date. `other_seeds.txtar` and `TestATimeBeforeTheStartIsScaledToADate` show them.
