# A full replica went on refusing writes (open)

**Found by:** `TestFullDisksRefuseWritesAndNothingElse`, once, in CI on a crowded machine, with three volumes of 5 MiB and uploads.

**How it showed.** All blobs had been dropped and the other files removed. One replica still refused an upload of 100 KB for a minute, for want of room on its own disk. The other two took theirs.

**Cause.** Not found. Over 2,400 further runs of that case passed, twenty at a time beside other tests. The refusal comes from `checkRoom`, so the replica still held the dropped blobs or their log. From reading, a download that never ends, or a peer that seems to pull, puts its checkpoint off for as long as that lasts.

**Fix.** None. The test is unchanged, but now prints each replica's status, blobs and free space when it fails. It is no expected failure, since it nearly always passes.
