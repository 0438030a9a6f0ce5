# A first day of signals was called outranked

Found by: timing that update, and then a new random test.

**How it showed.** `amend --update` said of 1,953 in 2,000 resolvers that a later or worse fact outranks the update, and advised `--retract`. No verdict was wrong.

**Cause.** An imported signal's row says `updates: opaque`, which gives no fact, but was held against the row all the same.

**Fix.** `Outranked` passes over it by the same rule as the reader.

**Beside it.** A look in the plan's first second shares that second with undated keys, and a later update seemed to take it back, so the gate asked for a needless reason. And a record's latest date stayed too late if a signal replaced a date that was only that of a host's files.

**Tests.** `TestASignalIsNotOutrankedForWhatItCannotShow`, `TestALookInThePlansFirstSecondIsNotTakenBackByALaterOne`, `TestAnUpdateOfSignalsDiffersAsItsRowsDo`.

**Cost.** None.
