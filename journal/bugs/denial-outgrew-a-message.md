# A denial of 102,885 bytes arrived

**Found by:** tests of the verdicts against twin inputs.

**How it showed.** Two overlapping ZSK series with post-quantum signatures were a `go`.

**Cause.** TCP was taken to carry a reply of any size.

**Fix.** Everybody fails while a denial fits no DNS message, and `check` has the error `message-size`.

**Test.** `TestNoMessageHoldsADenialOfOver64KiB`.

**Cost.** None.
