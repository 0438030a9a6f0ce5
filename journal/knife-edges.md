# Scenarios on the knife edges

`internal/lab/edges_test.go` makes plans of eleven days in which a fault, a step, a restart and a phase's start fall within a TTL or two. Any phase counts in which the model says `validates` and the real program fails, however briefly. These runs used Debian 12's programs.

The first 600 had 13 missed failures. In all of them the model had drawn the hour of a timer, so each resolver now gets an early restart. Cases 1000 to 1999, at 2f361c9f, had 16. Ten were then run again with a query every two minutes.

| Cases | Likely cause | What was done |
|---|---|---|
| 1052, 1675 | The key set hung at one site without TCP. | [Now `unknown`](bugs/denial-hung-at-one-site.md) |
| 1092, 1284, 1398, 1654, 1776, 1830, and perhaps 1278 | After a restart, BIND also sends the probe that it had stored. The root's log shows that in 1092. | The verdict stays, as a known issue. [No `go` rests on it](bugs/dated-start-fixed-the-hour.md). |
| 1576 | Knot probes for a read-only file of anchors too, as the root's log shows. | The same. |
| 1122, 1140, 1219, 1297, 1685, 1985 | The lab asks once an hour at most, so each fetch comes a little later than the model's, and that adds up. | Asked every two minutes, none is missed. `TestNoFailureIsMissedOfAProgramThatIsAskedOften` keeps two. |

`TestNoGoRestsOnAFailureThatWasMissedOnTheEdges` has 13 of the last 14. Case 1122 is still a `go`: its cache fails only if nobody asks it for an hour, and the model's resolvers are always asked.

Cases 3000 to 3999, at 47d875cd, had 14. Each was run again with a query every two minutes. That test has 13 of these too, and 3771 is a `go` as 1122 is. In seven of the 13, the phase is no `go` for another reason.

| Cases | Likely cause |
|---|---|
| 3096, 3233, 3603, 3649, 3771, 3773, 3902 | The lab's hourly queries: none was missed again. |
| 3555, 3834, 3885, 3966, 3996 | BIND's stored probe. The root's log shows it in 3996. |
| 3467 | A static Knot's probes |
| 3740 | An Unbound cache draws each probe's jitter anew, and its client inherits that hour. |

The 1,000 cases from 271200000, at 16b6bd49, had nine: those that end in 237, 430, 551, 601, 735, 828, 839, 882 and 941. They are not traced.
