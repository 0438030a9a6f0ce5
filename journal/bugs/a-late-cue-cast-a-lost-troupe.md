# A late copy of a cue could bring a lost troupe back, without the cues since

Found by: reading how a cue that is sent twice is answered. No record of real processes has had it. In a test it changed the shares at each of 11 places in one play, without any error.

**Cause.** A cue that begins afresh makes its seat if there is none. A coordinator that freezes may hold a copy of such a cue, while the conductor sends it again by another way and goes on. If the seat was then lost, as when it expires after 4 s without its conductor, the copy cast it again. The conductor's next cue found a troupe, which had missed all the cues in between, and its answer counted.

**Fix.** A troupe follows only the cue after its last, or one that begins afresh. For any other it is gone, and the conductor casts again.

**Tests.** `TestALateCopyOfACueChangesNoPlay`.
