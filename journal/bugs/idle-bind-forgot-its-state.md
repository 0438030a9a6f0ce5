# A BIND forgot its state in a pause in which it never ran

**Found by:** asking the lab whether [the rule for BIND 9.18](pause-erased-the-state.md) errs only to the safe side, and comparing `bind` with both releases on random pauses.

**How it showed.** Forgetting is the better fate for a stale state under a new image. The real 9.18 failed in three cases where the model validated:

- It was stuck on K1, got a new image, and was off for all of the pause.
- The same, with a disk that was read-only for all of the pause.
- Its state was seen with K2 while validation was off, and it ran on. The model took that state back.

In 4 of 1,372 random pauses, `bind` also validated where one of its releases did not.

**Cause.** The state was dropped as the pause began, whether or not a daemon was there to do it, and an observation in the pause outranked that. The worse of both releases stored a key that BIND holds only in memory, and went by the image at the pause's end, not that of the next start.

**Fix.** The end of a pause decides. A daemon that never ran on a writable disk in it keeps its state. A state that was seen in it may or may not have been dropped, so it gets the worse of both. No `bind` is now better than a release in 3,656 random pauses.

**Cost.** A 9.18 that is seen with a stale state in a pause fails, although the real one is cured by its new image.

**Tests.** `TestOnlyABINDThatRunsInAPauseDiscardsItsState`, and two known situations of the lab.
