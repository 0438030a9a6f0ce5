# An assumed site was lost in an update, and never settled

Found by: a tester's scripts on the real program.

**How it showed.** A source that joined by `--update` from a capture of one site passed the gate without a reason. One that was registered so needed a reason for ever, even once every site was captured.

**Cause.** The mark `path` of a traffic row became no fact, so no derived row had it.

**Fix.** The site's fact carries the mark. The row has it while only such facts give the site that stands.

**Test.** `TestASiteIsAssumedForAsLongAsOnlyPartialCapturesGiveIt`.

**Cost.** None.
