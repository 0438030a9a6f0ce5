# Scattered free pages counted as room, and deletions stopped

**Found by** reading, and then shown with three replicas, two of them on volumes of 24 MiB.

**How it showed.** Blobs of 6 KB filled the two, and every other one was deleted. An upload of 400 KB blobs then took both volumes to their last byte. The leader had saved an entry that neither could, and each deletion waited behind that. Three tries of three ended so.

**Cause.** bbolt puts a value on consecutive pages, and otherwise grows the file. The room counted all free pages. So the file grew through its reserve while it still told of megabytes.

**Fix.** Where the volume cannot spare a batch's large values, each is stored in pieces of 999 bytes, four to a page. Then any free page serves, and the count is true. Other files are written as before, and a copy that shrinks a file joins the pieces again.

| Other ways, all only reasoned | Why not |
|---|---|
| Count only long runs of free pages | What is long depends on the value, and a replica tells one number. bbolt shows its free pages only one by one. |
| Stop counting those that a growth has passed over | It learns only after the write, and one burst may be larger than the reserve. |
| Admit no more at once than the volume has free | A file that has filled its volume is never copied, so large values would be refused for good. |

**Tests.** `TestScatteredFreePagesAreRoomForValuesOfAnySize` fails for each of its sizes without the fix. In the case above, the upload is now refused with 0.9 MB left, and deletions pass. The tests of the replica and of its file also passed with every large value in pieces.

**Cost.** Such a value takes 2% more, and at least one more page, and each read copies it. 42831560 takes a file with pieces for damaged.

**Still open.** A leaf of records of 1 to 2 KB needs two or three consecutive pages. Nine lone replicas each filled a volume 25 times with blobs of random sizes, and dropped half. Two used up the volume's last byte. All deletions passed, and made room.
