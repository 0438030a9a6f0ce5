# An importer's row lists what the user stated

**Problem.** An importer's dated observations are routine at the gate, but not what `--set` or `--owners` changes in them. A row of a host did not tell the two apart, and one of traffic did only for `tcp`, `edns` and `software`.

| Option | Why not |
|---|---|
| A second row for the user's word | An inventory has one row for each id. |
| More words in `assumed` | `updates`, `upstream` and `learned` already mean something else there. |
| One mark for the whole row | A daily import with the same table would need a reason whenever anything observed changed. |

**Chosen.** The column `stated` lists the fields. `Cells.complete`, through which all three importers add the user's word, writes it. A value that equals what was seen is not listed, except for `updates`, which also silences what the files leave open, and for `anchors` that settle a digest. `upstream` is listed too if `--upstream` named or vouched for a forwarder. Owners, users and the date are never listed, so the usual table adds no column.

Rows that an earlier release wrote lack the column, and a row that is edited by hand is as honest as its editor.
