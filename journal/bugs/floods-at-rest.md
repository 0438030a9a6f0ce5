# A phase's dropped queries could depend on the pace of its play

**Found by** the comparison with the plain scheduler, in one of 750 inputs, once it also took in the final seconds between two rounds. A play does that at the end of each phase.

**It showed** as 534,360 dropped queries for 534,377, at equal shares. Other paces gave the right number.

**Cause.** An answer never changes the load before its first flip, but it may tell a flood in other pieces. A cut at the end of a page lowers what that page hands on, and raises the first second of the next. Only making a cue carried the floods from block to block. A play that had reached the end of its phase made none, and read the next block with the old inflow and the new step.

**Fix.** `settleAtRest` carries the floods first. It also builds the blocks of a site that has gone back.

**Wrong guess:** that the late beats, which had just been changed, were at fault. They had a like fault, which never landed.

**Tests.** `TestFiguresHoldAfterAnyRound`, and every random comparison now settles after a quarter of its rounds.
