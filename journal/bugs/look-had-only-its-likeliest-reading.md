# A look was read only in its likeliest way

**Found by** testers who held imported files and signals against real resolvers.

**How it showed.** Each of these validated, or was a `go`:

- An owner adds K2 at 19:00 on the day of a switch at 10:00, and the files are imported with that date. It was read as the day's first second.
- An owner replaces an Unbound's state by K2 alone, 18 days before the switch. The next copy lacks K1, which nobody has revoked. K1 was kept up to that copy, as if it had been.
- A bank signals a stolen key on 51 days of its revocation, and was forecast to drop it six hours later. A resolver that lacked K2 counted as perhaps stuck only after 45 days of signals, and never by the operator's own row.

**Cause.** The simulation goes on from one reading of a look, and nothing asked whether a worse one fits.

**Fix.** Each worse reading is [a forecast](../forecasts-keep-their-veto.md) of its own, drawn from the row, so it holds for every source and for written files. A forecast also counts for exposure now. The forecast before a date without an hour counts to that day's end.

**Rejected.** `mayKeep` could have asked the root whether the key was revoked. But the automaton must not read later steps, and its shortcuts would have had to know the answer.

**Left as it was.** A look that has one key pending is not held to have missed another, until that hold-down is overdue. Rows by hand often list only the key that is to sign. The importer still doubts such a state by its timers.

**Tests.** `TestTheWorstReadingOfALookCounts` and `TestAResolverThatKeepsARevokedKeyMayBeExposed`.

**Cost.** No stored date tells midnight from a date without an hour, so both count as the whole day. A checkpoint after such a look must be on the next day. If the population has dates, every phase's key covers when the first signers are revoked, so moving that step reuses no earlier phase.
