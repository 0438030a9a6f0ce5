# An address in another spelling was another resolver

Found by following the guide to a record with the binary.

**How it showed.** The inventory had `2001:DB8:0::53`. Its signal of only K1, as `2001:db8::53`, was nobody's, and an update added a resolver with one user. The gate stayed open.

**Fix.** `observe` and `watch` match by `population.PlainID`, and an update that would add a second spelling is refused. Respelling ids as they are read was rejected, since that changes the draws and would miss the rows of stored records.

**Cost.** An update with a new address or host name lists the inventory once.

**Tests.** `TestARevisionThatWouldMissItsFactIsRefused`, `TestALagOfALargeResolverIsLiftedOnlyByNewsOfIt`.
