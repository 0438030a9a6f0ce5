# Nobody found a coordinator that had moved

Found by: a review of how moves spread.

**How it showed.** After `cluster move` of the only coordinator, no run was computed until every member's folder had been copied again.

**Cause.** Replicas learned only of each other's moves.

**Fix.** A coordinator that has been moved tells every replica once a second. They take its word for its own address only, and announce that to all members.

**Cost.** A worker without another coordinator hears of it within 30 seconds.

**Test.** `TestEveryNodeLearnsOfACoordinatorsMove`.
