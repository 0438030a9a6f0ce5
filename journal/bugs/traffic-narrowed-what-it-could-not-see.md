# A capture confined a resolver to one site, and shortened its TTLs

Found by: a tester of the fix for captures.

**How it showed.** An update from traffic turned a no-go into a go: by leaving out a frozen site, by taking a daily probe for a cap of one day, or by giving TCP of 1 March the date of 10 March.

**Cause.** Every cell of the row became a fact of the row's last day.

**Fix.** A single site and `max_ttl` are guesses. That alone was not enough, because a default is no fact and so a guess replaced it. Both are now dropped for a resolver that another source describes. TCP has its own date.

**Test.** `TestTrafficReplacesOnlyWhatItSaw`.

**Cost.** A known resolver that really asks one site needs the operator's `site`.
