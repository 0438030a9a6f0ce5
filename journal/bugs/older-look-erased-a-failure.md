# An older signal erased a dated row's failure

Found by: 324 dated registered rows, each with and without a signal from before the publication.

**How it showed.** An Unbound was registered without keys, ten days before the switch. It failed, since that date is a look at its default anchors. A signal from before K2 came out made it validate. 12 of the rows turned so.

**Cause.** [The earlier fix](older-look-repeated-on-registered-date.md) ignored the row's date after any look. Its test demanded `validates` of a row that fails alone, and now uses a date that leaves time for the hold-down.

**Fix.** The date is ignored only after a look with a new key. Otherwise it says what it would say alone, and does not make an older signal overdue.

**Left as it is.** 8 of the rows, which give K1 as their keys 50 days after the publication, go from `fails` or `validates` to `unknown` in some phase, as in 2c2f673d.

**Test.** `TestAnOlderLookWithoutTheKeyErasesNoFailureOfADatedRow`.
