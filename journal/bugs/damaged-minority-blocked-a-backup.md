# One damaged replica of three kept a read-only folder from being backed up

Found by: the developer, while fixing [the backup of such a folder](full-or-read-only-folder-is-internal-error.md).

**How it showed.** `backup` exited 1 and said to move the file away, which a read-only folder does not allow.

**Cause.** The temporary copy stopped at the first damaged file.

**Fix.** It leaves out damaged files, and says so, if the sound ones are a majority. The others catch up from those, like any replica with an empty disk.

**Test.** `TestACopyIsBackedUpWithoutADamagedMinority`.

**Cost.** None.
