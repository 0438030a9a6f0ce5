# PowerDNS was taken to keep an added anchor after it read a second file

Found by: a tester (the second round of fixes), with the real 4.8.8.

**How it showed.** A script read a file of anchors, added the new key, and read a file again. Rollcall said `validates` under the new key, and the real program gave SERVFAIL.

**Cause.** Each file replaces every anchor, but the importer kept those that were added after the first.

**Fix.** Reading a file forgets them.

**Test.** The script that reads its file twice, in `refusals_test.go`.

**Cost.** None.
