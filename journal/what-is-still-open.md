# Overdue steps, and the status of an owner

## The problem

A switch that was a year overdue was still forecast as `go`, unmarked. An owner left `owners` by promising, even if sixteen months late. One whose signals lacked the key was never on it.

## The decisions

- **Only the reading knows the time.** `Report` and `Runs` add `overdue` as they answer. The ledger, the seal and the gate never see it. A record's day is the clock's, or its latest date performed or observed if that is later, so a record with future dates works too. A rehearsal has no day.
- **A step is overdue once its whole day is over,** since a ceremony may come at any hour of it.
- **A status comes from the resolvers' own draws and records,** and not from the text of the mends. So a promise that has slipped, has been outranked or leaves a resolver out counts just as it does in the forecast. An owner's date is the last of its resolvers', because installs may be drawn.
- **`confirmed` means seen after the promise, and in no trouble since.** A promise that was broken without harm so counts as confirmed. Comparing each promised field with each observation would be a second model of mends.
- **Owners who have only a status come after those who do harm.** Putting `contradicted` first would let a thousand home routers push a failing provider off the page.
- The table shows the column only if some owner is not `open`.

## Checks

The tests of the command line, the console, the API and the service were run once with the clock three years ahead. Three of them would have failed in June 2027. Two showed that the console's wording differed, and one counted caveats.

## Signals without a lag

At first `contradicted` took only the resolvers that saved findings name: the 32 largest of each lag, and the lacks of findings without logs. Small resolvers that made no lag were missing, and a named one stayed after a newer observation.

| Option | Result |
|---|---|
| Compare the saved logs again, as the gate does | Exact under today's forecast, but `owners` would replay every resolver. Not built. |
| Keep the lacking ids in the ledger | A new rule in the log's format, and state that grows with the population. Not built. |
| Read the last summary, which every save already writes | **Chosen.** It has just the sources whose lacks stood at that save. |

The summary keeps two kinds of source on purpose that are no contradiction: those observed since, in case that is retracted, and those that lack only a key without a tag. `observe.Lacking` drops both, with the comparison's own `isObservedFrom` and `needed`. A coordinator has no journal, so the replica names the summary in its question.

## Left open

- A lack is against the forecast at the time of the save. A resolver that is registered later shows only once it signals again.
- While one published key has no tag, a source that is kept for it also counts if it lacks a tagged key, even as forecast.
- A seed's own run, asked for by its name, knows only the named lacks. `--seed` knows them all.
