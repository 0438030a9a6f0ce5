# Churn had everybody cast again

Found by: three timed passes with a worker replaced every 2 s. They took 1.5 and 2.7 calm waits, and one had not ended after about three.

**How it showed.** The log had `casting troupes again, on more workers` every few losses, and each cost 2 to 5 s. Once it came 0.3 s before the play's end.

**Cause.** A loss leaves the loads uneven, and three rules took that for a reason to deal anew.

- The half second in which a cast has *barely begun* was counted from the last loss, and not from the deal.
- So was the time that catching up takes, which then seemed a fifth of what it is.
- The waiting that even loads would save was added up across losses, although the next loss undoes the gain.

**Fix.** Both times are counted from the deal, and a loss clears that sum. A cast that is under way is given up only if everybody would then have half as much.

**Test.** `TestChurnHasNoOtherTroupeCastAgain`.
