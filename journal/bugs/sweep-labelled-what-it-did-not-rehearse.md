# `sweep` labelled a variant with values that it did not rehearse

Found by: a tester (clients).

**How it showed.** `--vary groups.isp.state.lost=50% --vary groups.isp.state.kept=100%` gave the row `lost=50%: go`,
though nothing was lost. So did `--vary steps.switch.at=20d --at switch=70d`. With mends in two files,
`mends.3.share` edited the fifth mend, where `sensitivity` meant the third.

**Cause.** Only axes of the same name were refused, and the later edit won. A position counted within the first file
that had so many items.

**Fix.** The editor notes which setting wrote each value, and refuses another that reaches it by any path. A share
rescales only the choices that no setting has written. A time that `--move-later` moves along is labelled with the date
that it came to; refusing it would have broken `--earliest --move-later --vary end=...`. The files of a population are
edited as one.

**Test.** `TestAxesThatReachOneValueAreRefused`, `TestTwoSharesOfAMixBothHold`,
`TestATimeThatIsMovedAlongIsLabelledAsItCameOut`, `TestAPositionCountsThroughAllFiles`.

**Cost.** A position beyond the first file's items names another item than before, and `mends.share` is refused if the
files have more than one mend between them.
