# A planner reached other people's runs

Found by: tests on real processes.

**How it showed.** A planner added notes to a real rollover, moved a colleague's run on with `rehearse`, and had an operator's step refused.

**Cause.** An equal write kept its words before the role was checked, every registration passed that check, and anybody's refusal held for all.

**Fix.** Log format 6 checks the owner in all three places.

**Test.** `TestASenderWithoutTheRightNeitherWritesNorHinders`.

**Cost.** None.
