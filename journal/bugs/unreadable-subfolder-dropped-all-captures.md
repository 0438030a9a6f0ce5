# One unreadable subfolder made `watch` drop all its captures

Found by: reading the code.

**How it showed.** Each round failed without a look at the traffic, so a jump in a readable capture went unreported.

**Cause.** The walk ended at its first error.

**Fix.** It goes on, and the subfolder counts as a file that cannot be read: the look is unsure, and the error is told.

**Test.** `TestAnUnreadableSubfolderHidesNoCapture`.

**Cost.** None.
