# Retracting an old update took the registered row's cells

Found by: 60 random histories for each of d9cac0c3 and 2ef3e40e, carried over and held against fresh records. Two showed it under both.

**How it showed.** A file repeated that a resolver is `manual`, without a date, and was wrong about another. After the upgrade, retracting it took `manual` from the registered row. The resolver became automatic, and validated.

**Cause.** Formats 2 and 3 stored nothing for an undated row that changed nothing. A retraction that matches no update is taken to mean the registered row.

**Fix.** The carry-over marks a population that had updates in those formats. It then refuses to retract a registered row's undated cells, which an update can still correct. To skip such rows silently would ignore an operator who does mean the registered row.

**Left open.** A run whose only update changed nothing at all has no trace of it, and is not marked.

**Test.** `TestWhatMayHaveRepeatedARegisteredRowIsNotRetracted`.
