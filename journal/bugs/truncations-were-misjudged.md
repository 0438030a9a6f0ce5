# Truncations were forgotten, or proved too much

Found by: a tester of the fix for captures, and a lead from reading the code.

**How it showed.** Three hourly files gave `tcp=true` where the middle one alone gave `false`. One truncation gave `false` although the resolver had used TCP at a site without a capture. `--set tcp=true` covered a resolver that had lost TCP 282 truncations ago.

**Cause.** A source kept only its first and last truncation. One value stood both for no sign and for signs that disagree.

**Fix.** A source keeps a truncation for each minute. One that has an excuse leaves TCP open whatever is set, and three give `false`.

**Test.** `TestEveryTruncationCounts`, `TestATruncationThatHasAnExcuseMustBeRepeated`.

**Cost.** Eight bytes for each minute in which a source is truncated. Without a capture of every site, one or two truncations no longer overrule the operator's `tcp: true`.
