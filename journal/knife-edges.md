# Scenarios on the knife edges

`internal/lab/edges_test.go` makes plans of eleven days in which a fault, a step, a restart and a phase's start fall within a TTL or two. Any phase counts in which the model says `validates` and the real program fails, however briefly. These runs used Debian 12's programs.

The first 600 had 13 missed failures. In all of them the model had drawn the hour of a timer, so each resolver now gets an early restart. Cases 1000 to 1999, at 2f361c9f, had 16. The causes were read from the times of the failures, and not traced in the programs.

| Cases | Likely cause | What was done |
|---|---|---|
| 1052, 1675 | The key set hung at one site without TCP. | [Now `unknown`](bugs/denial-hung-at-one-site.md) |
| 1092, 1284, 1297, 1398, 1654, 1776, 1830 | A restart does not fix the hour of a BIND's probes. | The verdict stays. [No `go` rests on it](bugs/go-rested-on-the-hour-of-a-fetch.md). |
| 1122, 1140, 1219, 1278, 1576, 1685, 1985 | The lab asks once an hour at most, so each fetch comes a little later than the model's, and that adds up. | The verdict stays. |

A resolver with few clients drifts as those of the last row did. If it has static anchors and a dated start, or restarts by a schedule, a `go` can still rest on its hour.
