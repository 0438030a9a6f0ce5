# New folders were not synced

Found by: the review of d138f83.

**How it showed.** `strace` showed no `fsync` of the folder above `.rollcall`, `nodes` or `nodes/replica-1`. A power cut
could have taken a lone replica's whole journal. No loss was seen.

**Cause.** `os.MkdirAll` syncs nothing, and only the innermost folder was synced afterwards.

**Fix.** `atomicfile.MakeFolder` syncs the parent of each folder that it makes. Replicas, cluster folders and outputs use it.

**Test.** `TestTheFolderAboveEachNewOneIsSynced`.

**Cost.** A few syncs at a first start.
