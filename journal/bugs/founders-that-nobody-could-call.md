# Founders that nobody could call began again

Found by: a test on real processes.

**How it showed.** d9cac0c3 removed all three founders, and every member got its present folder. After the upgrade the founders came back from images, with this release's program, and began a second history.

**Cause.** Later replicas did not know where to call. We searched every file that the survivors and the authority had after that history. The addresses were only in a log of messages and in a freed page of one journal: each change of members brings on a checkpoint, which keeps the last roster alone, and a certificate names no port.

**Fix.** The founders ask instead. A replica without the mark `founded` asks each coordinator in its file, for up to a second. A removal revokes the key, so any coordinator that is still there refuses it, and the replica then gives no vote to an empty log. One coordinator's word is enough, since it can only hold back a first start.

**Test.** `TestFoundersThatACoordinatorShutsOutDoNotBegin`.

**Limit.** It does not help if those coordinators are gone too, or if the founders have their old disks. Nothing then connects the two sides, so the manual says to destroy such images.
