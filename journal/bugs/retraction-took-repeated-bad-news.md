# A retraction took bad news that another file had repeated

Found by: random histories, begun under d9cac0c3 or 2ef3e40e. Two of 80 from each showed it.

**How it showed.** Two imports both showed a resolver without K2 on 4 March. After the upgrade, retracting one took the sighting from both, and the resolver validated.

**Cause.** Formats 2 and 3 stored nothing for a repeat, so the right answer cannot be worked out.

**Fix.** The carry-over notes the latest date that the run's facts then have. A retraction that takes bad news, or several days, up to that date is refused, unless the same command gives a row for that resolver. Only the operator knows which other files hold. Good news of one date is retracted as before, since to lose too much of it is safe. What is harmless is listed: a look with the newest keys and no stolen one, `updates: automatic`, labels, and most assumptions.

| Of 80 histories | 2ef3e40e | d9cac0c3 |
|---|--:|--:|
| Validated falsely, before | 2 | 2 |
| Validate falsely, with or without a second try that sends the other files | 0 | 0 |
| Need that second try | 60 | 75 |

That is the price. Half of these histories' rows lack a key, and one such row refuses a file. Without the clause on several days it was 60 and 63, but that needed 90 lines to tell which import gave which day.

**Rejected.** Leaving the resolver opaque would make a whole wrong import `unknown` for good. Refusing with no way out would keep a wrong `fails` for good. Refusing only where two stored imports overlap misses one that lay wholly within another.

**Left as it is.** The note is one date for the run, so a newer row about that time needs the second try too. A run whose updates all changed nothing has no note.

**Tests.** `TestWhatAnotherFileMayHaveRepeatedIsNotRetractedAlone`, `TestARecordWithUpdatesAndSignalsTakesMore`.
