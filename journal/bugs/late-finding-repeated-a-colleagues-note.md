# A late copy of a finding put a colleague's note into a second entry

Found by: a tester (core). [An earlier fix](acknowledged-note-was-dropped.md) had caused it.

**How it showed.** Two operators saved one finding with one note, and the second was told that it was saved. The finding was then saved in other words. When the second's first copy arrived after that, it got an entry, although its repeat had been answered.

**Cause.** For a finding, only the last wording counted as saved whoever had sent it. Steps already remembered the earlier ones.

**Fix.** One rule, `answer.lacksWords`, serves both. Findings in rehearsals keep their earlier wordings too.

**Test.** `TestALateCopyOfAColleaguesFindingAddsNothing`.

**Cost.** None.
