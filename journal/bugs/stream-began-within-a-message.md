# A TCP stream was taken to begin with a query

**Found by** holding the capture reader against what TCP promises.

**How it showed.** If a capture began at a keep-alive byte or within a message, the whole queries behind it were lost, with their signals.

**Cause.** The first two bytes were read as a length. An impossible one threw away all that was pending, and a possible one swallowed the next query.

**Fix.** Without a handshake, after a gap or after an impossible length, the reader passes over bytes until a possible length is followed by a query's header. What it passes over counts as one malformed packet.

**Test.** `TestAStreamThatBeginsAnywhereGivesEveryWholeQuery`.
