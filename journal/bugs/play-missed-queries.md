# The play lacked a few queries that the plain scheduler sends

Six of 5,800 random inputs differed from the plain scheduler in their load or their shares. There were three causes.

| Cause | Mend | Test |
|---|---|---|
| A series of tries kept the weight of its first, although the site's rate changed and with it what a connection counts as. | The series is cut where the plan changes. | `TestASeriesHoldsConnectionsAsItsTriesWouldOneByOne` |
| A lane without any capacity refuses queries before the start too, but the census's root answers them. So the play began too late for the retries that they left behind. | Such a plan is played from its start. | `TestRetriesAfterARefusalInThePastLoadTheFirstPhase` |
| A resolver is brought up to the play without a wire, and kept the proofs that it borrowed on the way. Those leave out the queries that a second cache passes on. | It forgets them when it is connected. | `TestAClientThatIsPlayedAgainSendsAllThatItDid` |

The third needs an automaton that has already learned the edge. It showed only because the test rehearses each input
twice in one process. The first guess, that following a cache's TTL passes over such queries, was wrong.

A fourth showed in one of 800 inputs, when two plays with different losses were compared. A busy resolver's flood lasts
until one of its draws is won, and those can lie before the second in which it is told. They got no tickets, so a guess
at their shares was never checked. `TestAFloodRestsOnTheDrawsBeforeItBegan` covers it. The rule is that every share
which a log has read must leave a ticket.
