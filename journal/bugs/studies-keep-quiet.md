# `remedy` and `size` left out what their answers rest on

Found by: tests that follow the advice.

**How it showed.** `remedy` called a fix a go whose deadline had passed. `size` quoted another lottery than the run's, and did not name the limit on connections that kept it from a go.

**Cause.** A record's present does not follow the clock, and a change of a site has no connections. Neither was said.

**Fix.** Each is said, on the screen, in the console and in letters. Taking the present from the clock would have broken records of long ago.

**Test.** `TestADeadlineThatHasPassedIsSaidToHave`, `TestSizeNamesConnectionsThatItCannotRaise`, `TestSizeSaysWhenItQuotesAnotherLottery`.

**Cost.** None.
