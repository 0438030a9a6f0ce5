# A valid write was refused along with a colleague's

Found by: the review of d138f83.

**How it showed.** Two operators sent one step at once, one of them without the reason that it needed. Both were refused.

**Cause.** A refusal held for every earlier copy of what the write asks for, whoever sent it and on whatever terms.

**Fix.** It holds for the sender's own copies, and for a colleague's with the same seal and inputs, and a note and a reason in both or neither. That one would have been refused too. Going by the sender alone was tried first, but then a colleague who repeats a lost step could no longer settle it.

**Test.** `TestARefusalSparesAColleaguesWriteOnOtherTerms`. The fault test no longer excuses a refusal by a colleague's that lacked the reason, and no longer takes such a refusal as final for the other.

**Cost.** A refusal keeps two small records, not one. A copy that is still on its way may be saved after a colleague's on other terms was refused. People who share a certificate count as one sender.
