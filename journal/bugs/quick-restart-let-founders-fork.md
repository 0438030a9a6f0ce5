# A quick restart let removed founders fork

Found by: a test on real processes.

**How it showed.** Removed founders came back from images without their disks, and rightly answered nothing. Restarted a few seconds later with their old disks, they elected a leader before the next call of a later replica, and acknowledged a real rollover that was then lost.

**Cause.** [The file `.pulse`](every-restart-listened-again.md) let a start skip its 2.5 s of listening. It vouched for the folder, but the disk had changed.

**Fix.** The exception is deleted, so every start listens. Tying the pulse to the disk, and to having caught up, would have closed this case. It would still have rested on no snapshot being put back within 10 s by the machine's own clock, which a restored virtual machine breaks. That could not be shown safe.

**Test.** `TestFoundersListenAtEveryStart`.

**Cost.** Once most replicas restart together, the journal waits 2.5 s more. A replica that restarts beside a working majority does not wait.

That cost shows in the fault test. Run beside CI's second stage, at a load of about 80, `TestMonitoring` had no step acknowledged in its 12 schedules, and no violation in 4,750 calls. Six runs on an otherwise idle machine all passed, three of them only in the fourth schedule. A guard that waits for the healed cluster was drafted and dropped, since the test is not wrong where it is meant to run. It is unchanged, and has less room than before.
