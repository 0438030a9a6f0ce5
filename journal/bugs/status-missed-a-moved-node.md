# `status` showed a moved node as down for good

Found by: a black-box test of the operator's tools.

**How it showed.** After `cluster move`, the replica had caught up, but `status` asked at its old address until some other command ran. If it led, `status` saw no leader.

**Cause.** The survey took only a newer list of members from the replicas' answers. A move does not make that list newer.

**Fix.** The survey merges all that the replicas announce, and asks again if that changes anything.

**Test.** `TestASurveyAsksWhereANodeHasMovedTo`.

**Cost.** None.
