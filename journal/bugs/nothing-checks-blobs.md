# Nothing checked that a replica or a backup held the blobs that its runs name

Found by: the review of d138f83.

**How it showed.** A backup without half of an inventory was "Intact", and restored to a run that could not be exported.
A replica that a faulty download had left with too few or too many blobs stayed so.

**Cause.** A write trusted one replica's copy for what a majority holds, and `Ledger.Verify` looked only at reports.

**Fix.** `jobs.Needs` lists every plan, manifest and chunk of every run. `GET /v1/backup`, `backup`, `--verify` and `restore`
demand them all. A replica doubts the blobs that it finds at its start or gets with a checkpoint, and asks its peers about
them (`replica/mend.go`). Mending goes through the log, so it also reaches a replica of an earlier release.

A deletion passes over a lost manifest, which used to stop every deletion.

**Tests.** `replica/mend_test.go`, the odd seeds of `TestWholeReplicasAgree`, and
`TestABackupThatLacksAnyBlobOrReportIsRefused`. A cluster of d138f83 was also led into the fault, so that two replicas
lacked 249 of 505 chunks, and then upgraded node by node. All had every chunk once the holder was upgraded. In a second
such cluster the 249 were strays, and went.

**What was guessed wrong.** At first any blob was trusted once every peer held it. The seeded test showed that a peer can
drop a stray afterwards, so only needed blobs are. The first version also let a checkpoint from a replica that lacked a
blob take the last copy from the one that had it.

A tester of the fix found that mending could destroy the only copy of a run's chunks. A survey that could not read the
manifest listed none of them. If the manifest came before the survey ended, nothing seemed to be missing, and the chunks
went as strays. A blob that a survey could not read now counts as missing for all of it. The tester also showed that
the simulation excused any blob that a deletion had freed, needed or not, and suspected that `--incomplete` let a broken
hash chain pass. It did. Chains are now checked first (`TestNoFlagLetsABrokenChainPass`), and the simulation has a planted
bug that frees a needed chunk.

**Cost.** Two new kinds of message, which earlier releases ignore. A replica reads every manifest at its start and every
ten minutes, and keeps the hashes in memory. While a peer is down, the first write that names an inventory after a restart
sends it through the log again. A stray that every replica holds cannot be told from an upload, and goes with the next
deletion. A blob that no replica holds makes every backup fail until it is uploaded again or its run is deleted.
A real rollover cannot be deleted, so `backup` and `restore` have a new flag, `--incomplete`, which keeps all that is there.
