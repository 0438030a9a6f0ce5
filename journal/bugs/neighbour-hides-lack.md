# A sound signal hides a lack of the same day

Found by: a tester of the clients.

**How it showed.** One address of a /24 row with 50,000 users signalled only K1, and another both keys. No lag stood, and `revoke` needed no reason.

**Cause.** `observe` took the union of a day's signals, where an import takes the keys that all of them show.

**Fix.** A resolver lacks each key that any of its signals of the day lacks.

**Test.** `TestTheGateFindsEachLag`.

**Cost.** A resolver that is mended at noon lags until the next day. A cache that passes on the signal of a stuck client, whom the record does not know, counts as lacking.
