# A download of a checkpoint lost some blobs and kept deleted ones

Found by: the review of d138f83.

**How it showed.** A real rollover was acknowledged with half of its inventory on one disk. A replica that had caught up
lacked chunks for good, and handed the loss on.

**Causes.** A `Fetch` lists 256 held blobs, but the page ran on to the source's next one, so those between were never
dropped. A checkpoint of the old state, taken during a download, deleted blobs that the download had declined. And a page
was matched by checkpoint and key, so one from an earlier download was taken for the present one.

**Fix.** A page ends just after the last blob that was listed. No checkpoint is taken during a download. Each download has
a random number, which its pages repeat; 0 is taken from an earlier release.

**Tests.** The three in `replica/download_test.go` each fail without their fix. `TestWholeReplicasAgree` compares whole
replicas and backups with a replay of the log; without the first two fixes, 8 and 3 of its 60 seeds fail. It does not find
the third. The simulation's deletions now name chunks, and it compares the replicas' blobs at the end.

**Cost.** The log grows for as long as a download lasts.
