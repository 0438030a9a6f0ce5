# Deletions spared the upload that had filled the disk

**Found by** a tester who filled and freed volumes of 16 MiB on real processes, with one replica and with three.

**How it showed.** An inventory of 20 MB was refused, since it did not fit. Every rehearsal was then deleted, and one of 3,000 rows was still refused.

**Cause.** The part that did fit belongs to no run. A deletion takes such chunks along, but [spares them for ten minutes](upload-spared-on-one-replica.md), since a write may yet name them. By then no run was left to delete.

**Fix.** Once a replica has refused an upload for want of room, its next deletion spares none. A refused command tries the replicas in turn, so the deletion need not find the first one.

**Test.** `TestADeletionFreesAnUploadThatFilledTheDisk`.

**Cost.** That deletion also takes the chunks of a colleague's upload under way, whose command then sends them again.

**Still open.** The chunks still go only with a deletion. If there is no run, rehearse a population without an inventory and delete that. A replica that has restarted since the refusal spares them for ten minutes (`TestADeletionAfterARestartFreesAnUploadThatFilledTheDisk`).
