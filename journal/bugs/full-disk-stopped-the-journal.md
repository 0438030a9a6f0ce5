# A full disk stopped the journal for good

Found by: checks of the promises, of the platform's contracts and of the operator's tools, on small volumes.

**How it showed.** In five ways.

| What filled the disk | What followed |
|---|---|
| Uploads, on volumes of 26 to 36 MB | Each `delete` passed and freed nothing. |
| 800 small runs | `delete` itself was refused. |
| A worker's verdict blocks, under `up` | The same. |
| Other files, on two of three volumes | After one refused upload, nobody answered a read. |
| One run, on a follower's smaller volume | It stayed full after the run was deleted. |

**Cause.** Room was a guess about one write on one disk. The reserve was only left unused, and not held. Nothing counted the writes that were waiting, or the copy of each changed page that a checkpoint needs. A leader asked only its own disk, and sent a full follower the same dead chunks for ever.

**Fix.** One account, in [the protocol's notes](../../internal/journal/replica/README.md#room). The file owes a second copy of all but its blobs, and holds that space. Replicas tell each other what is left, and the leader admits by the majority's. A full follower gets the checkpoint. A worker's or coordinator's cache takes at most half of the space that it could have, and looks again every two seconds.

**Wrong guesses.** A cost for each command cannot bound a checkpoint, since one small deletion may change every leaf. The whole tree is the only simple bound. We also had a full follower drop the blobs that a checkpoint lacks before it fetched the new ones. `TestWholeReplicasAgree` objected: until the download ends, the follower's own state names them, and it may hold the last copy of one that the source has lost. That was taken out.

**Tests.** `TestFullDisksRefuseWritesAndNothingElse` fills and frees a minority, a majority and all, on three sizes of volume. `TestAnUploadThatMostDisksCannotTakeHoldsNothingUp`, `TestAReplicaThatIsDownLendsNoRoom`, `TestAFullFollowerCatchesUpOnceADeletionHasMadeRoom` and `TestAStoreGivesWayOnItsVolume`.

**Cost.** Each replica's file takes 1 MiB more of its disk, and the size of its runs' records again. A volume of nothing but small runs holds about half as many. Under 1 GiB of room, a message has up to 10 more bytes.

**Still open.** A follower needs room for the deleted and the missed inputs at once, but for half a MiB ([known issues](../../docs/reference/known-issues.md)). Space is held only on Linux, and a quota is noticed only when a write fails. If other files fill most volumes in the middle of an upload, what was admitted in the last tenth of a second may be more than the reserve. Writes then wait until space is freed. The chunks of a refused upload go only with a later deletion.
