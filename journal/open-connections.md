# How a limit on connections fits a lottery without a memory

## Problem

A default BIND answers 999 of 1,000 TCP queries a second if its clients close, and 150 in ten seconds if they stay.
Of 300 real Unbounds that asked it within ten seconds, half waited over 20 seconds. A site had only a rate, so that was
a `go`.

## Options

| Option | For | Against |
|---|---|---|
| Count the open connections of each site | True to a burst | A second's share would depend on who won the last `tcp_idle` seconds. Counts would no longer be all that travels, and a guess that is wrong would spread. Not built. |
| A rate of connections over idle time, for everybody | One line | 5 a second for BIND's defaults, which fails a fleet of BINDs that a real site serves at 999 a second. Not built. |
| A third lane | Reports queries and connections apart | Every count, bound and message of the play has two lanes and three ways. Not built. |
| That rate, with each query weighted by its stay | Nothing but the weights changes | The TCP figures are in weighted queries, and a brief burst is too gloomy. |

## Choice

The last. It never admits more than the connections could hold, if they went on being asked. The weights are set by a
wrapper of the resolver's wire, so a plan without the limit pays nothing.
