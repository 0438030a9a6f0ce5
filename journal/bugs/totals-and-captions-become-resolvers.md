# Totals and captions became resolvers, and titles were refused

Found by: the review of d138f83.

**How it showed.** A row of totals above a footer doubled the users, and turned a `no-go` into a `go` (totals-before-footer). With a `software` column, captions became opaque resolvers (caption-becomes-resolver), and a padded title was refused (title-row-refused). JSON Lines that left `software` out gave a flawless resolver where the same table as CSV gave an opaque one (jsonl-missing-software).

**Cause.** A row with blank software got `updates: opaque` while it was read, one line at a time. So the checks for strays took it for a row with a field, and JSON Lines never knew that the file had the column. Totals were looked for only in the very last row, and one id of several words with a field turned the check for captions off.

**Fix.** Each row records what its file fills in. Strays are judged by that, and blank software is settled afterwards, for the whole file. Totals are looked for in the last row that has users, and in any row with an id of several words, subtotals included. Captions go by what most rows look like.

**Tests.** `TestNoRowAppearsOrVanishes` and `TestJSONLinesThatLeaveTheSoftwareOutEqualTheirTable`. A first version of the rule for captions refused files in which most rows have only an id.

**Cost.** JSON Lines that names the software of some resolvers must now say `"software": "rfc5011"` to mean the default for the others.
