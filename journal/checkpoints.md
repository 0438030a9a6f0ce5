# Bounding the log when the state is large

**Problem.** Raft bounds its log with snapshots. The journal holds thousands of runs, and imported inventories of tens
of MB each. A snapshot as one value would rewrite all of that each time, and stall heartbeats while it travelled.

**Choice.** The state is a set of records in the same bbolt file as the log. A checkpoint writes the records that
changed and drops the entries that they cover, in one transaction. Raft's snapshot message carries only a position.
The follower pulls the records a page at a time and names the blobs that it has. The single-value design was not built.

## Large values in bbolt

bbolt keeps up to four values in a leaf however large they are, so storing one 50 KB chunk rewrites its neighbours.
`go test ./internal/journal/replica -bench Upload -benchtime 4x` sends 50 MB to five replicas on one disk, four times.
One run each, on a busy Xeon:

| Layout | Time for 50 MB | Written, for 1 GB stored |
|---|---|---|
| All values in one bucket (`largeValue` raised so that none is large) | 1.66 s | 6.0 GB |
| A bucket for each value over 2 KiB | 0.66 s | 2.4 GB |

The second is used. Most of what remains is each blob's first copy, in the log.

## Noticing damage

bbolt has checksums only on its two headers, and if the newer one is bad it falls back to the older without a word.
So each record has a checksum, the file holds the XOR of them all, and both headers must be whole.
`go test ./internal/journal/replica/disk -v -rounds 10000` damaged a file 70,000 times in seven ways. Each time the
damage was either reported or left every record intact.

## Mistakes

- **Blobs were first stored as their entries were appended**, to save a write (483c907). A client skips the blobs that a
  replica already has, so one that sat in a single uncommitted log could have been registered without reaching a
  majority. They now show only once applied ("Show a blob only once it is committed", d04ac31).
- **One header copied over the other passed every checksum**, and undid the last write. The damage test found it at its
  3,456th misplaced page. A header must now carry its own page number.
