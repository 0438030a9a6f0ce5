# A look later than its row was dropped

**Found by** tests through the command line.

**How it showed.** `seen_before` had only the old key after the switch. The row had no `observed_at`, and the run was a `go`.

**Cause.** Drawing kept only the entries before the row's own date.

**Fix.** All looks are sorted, and the latest becomes the resolver's own.

**Tests.** `TestALookCountsThatIsLaterThanItsRow`.
