# `--set tcp=true` hid the truncations in a rotated file

Found by: a black-box test of the importers.

**How it showed.** A source had 48 truncated replies and no TCP, yet got `tcp: true`, and the run was a `go`.

**Cause.** A file without any TCP may have been filtered, so its truncations were dropped altogether. But a short file of a small site often has none.

**Fix.** If any other file holds TCP, such a truncation leaves the source's TCP in doubt, which no setting fills. It is not taken for proof, since one of the files may really be filtered. A first fix looked only at the same site, and missed a small one that nobody asks over TCP.

**Test.** `TestNoSettingHidesATruncationInARotatedFileWithoutTCP`.

**Cost.** None. A resolver that is registered with TCP keeps it, so for such a one only the note tells of the doubt.
