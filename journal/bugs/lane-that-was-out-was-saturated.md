# A lane that was out of service counted as saturated

Found by: the comparison with the plain scheduler.

**How it showed.** In 2 of 400 inputs, the plain scheduler had five more saturated seconds than the play. Their drops were equal.

**Cause.** In the one that was traced, floods reached a lane without capacity or lottery. Any flood is over a capacity of zero, but the play reads only seconds that lose queries.

**Fix.** A second is saturated only if it drops some.

**Test.** `TestALaneThatIsOutIsNotSaturated`.

**Cost.** None.
