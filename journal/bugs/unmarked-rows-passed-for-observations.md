# A row that did not say what was stated passed for an observation

Found by: sending the gate the files of an earlier release's importer, and rows written by hand.

**How it showed.** 2c2f673d's `import state --upstream 192.0.2.9=sound` gave a file, `amend --update` took it as routine, and `revoke`
needed no reason. So did any row with a `source`, and a row of the operator's own with `assumed: learned`, which is read as
a copy of format 2.

**Cause.** An empty `stated` meant both "the user gave nothing" and "nobody has said".

**Fix.** The importers of files and traffic write `stated: none`. A row without the cell observes only its keys, and its
other values are routine only as repeats. It costs one more fact for each imported row.

**Not fixed.** Whoever edits an importer's row and leaves its `stated` is believed. A checksum would not help against intent,
since the host's files can be edited too.

**Wrong guess.** The first fix took any mark of the fact's date, so a plain import vouched for an old importer's row of the
same day. The second took any that came with the amendment. On the real program, an old importer's file then still left the gate
open, if it was sent together with traffic or another copy of that resolver and day. Only the mark of the fact's own row counts now.

**Tests.** `TestWhatIsRoutineTurnsOnWhatTheRecordHad`, and the way `unsaid` in `test/gate`, for every field.
