# The calls to removed founders never came from afar

Found by: reading the transport beside the manual, which allows replicas to be a second apart.

**How it would show.** Founders that come back from images must hear from a later replica, or they begin a second history. Beyond a round trip of 0.8 s no such call arrived. This was not tried on real processes.

**Cause.** Each call opens a new connection, so it arrives after two and a half round trips. A post is given up after 2 s. The other connections outlast their first post, and so hid that.

**Fix** (e95a301d). The wait begins again once TCP has connected. A call to a machine that is down still ends after 2 s, which the 2.5 s of listening count on.

**Test.** `TestAReminderReachesAFarReplica`.
