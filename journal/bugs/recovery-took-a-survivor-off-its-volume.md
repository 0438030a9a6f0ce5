# A recovery took a survivor off its volume

Found by: an earlier review, as an open lead.

**How it showed.** Where `journal.db` was a symbolic link, `cluster recover` kept it only for the survivor that it chose. Any other made its new file beside the link, on the wrong volume.

**Cause.** The link was set aside, and not the file.

**Fix.** Such a file is kept beside itself, and an empty one of the new era takes its place. A link to a file that cannot be read is still set aside, since its volume may be what has failed.

**Test.** `TestARecoveredJournalStaysOnItsVolume`, now with two survivors.
