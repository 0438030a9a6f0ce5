# One damaged replica of three kept a read-only folder from being backed up

Found by: the developer, while fixing [the backup of such a folder](full-or-read-only-folder-is-internal-error.md).

**How it showed.** `backup` exited 1 and said to move the file away, which a read-only folder does not allow.

**Cause.** The temporary copy stopped at the first damaged file.

**Fix.** It leaves out damaged files, and says so, if the sound ones are a majority. The others catch up from those, like any replica with an empty disk.

A tester of the fix found that a file of 0 bytes still stopped the backup, because bbolt tried to initialise it. Its length is now checked first. A file that cannot be read is left out too.

**Test.** `TestACopyIsBackedUpWithoutADamagedMinority`, `TestACopyIsBackedUpWithoutAnUnreadableMinority`.

**Cost.** None.
