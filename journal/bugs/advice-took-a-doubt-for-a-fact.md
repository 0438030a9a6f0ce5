# Advice took a doubt for a fact

**Found by** scripts that wrote letters and the board's page for resolvers that are only in doubt.

| How it showed | Cause | Fix |
|---|---|---|
| A letter said that a resolver "does not learn keys", though only a signal was known of it. | A resolver is at risk if any candidate is, and every view gave that candidate's cause as a fact. | The cause of a risk is worded as a possibility in letters, `owners`, `report`, the console and a story with candidates. The letter asks for the files. |
| The page said to ask the maker how an Unbound with fixed anchors updates them. | `opaque` had the remedy for a closed device, but stands for every doubt that is not a race. A story gave it to that device's clients too. | The cause points to `explain`. A story names the maker only for a resolver that is itself opaque, and first asks for its files. |

**Options.** A record does not say whether its resolver has candidates, and drawing each one to find out would slow `owners`. So a sure risk is worded with the same caution.

**Tests.** `TestALetterStatesAsAFactOnlyWhatIsKnown`, `TestARiskLeadsWhereNoFailureLasts` and `TestStoriesReadAsWritten`.

**Cost.** Not measured.
