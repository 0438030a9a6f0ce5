# An older look was repeated on a registered row's date

Found by: random histories.

**How it showed.** An Unbound was registered for April without keys, and validated. Its signal of January, from before K2 came out, made it `unknown`.

**Cause.** A date without keys repeats the look before it. So the row seemed to lack K2 in April.

**Fix.** After an earlier look, a registered row's bare date is no look, unless its anchors are fixed. That [went too far](older-look-erased-a-failure.md).

**A wrong first try.** With only that, a promise of February outranked the row's own settings of April, since the date had outranked it as a look. Such settings now keep their date in `settings_before`, as those of an update do.

**Tests.** `TestAnOlderLookSpoilsNoDatedRowWithoutKeys`, `TestAnOlderLookRevivesNoPromiseThatADatedRowOutranks`.
