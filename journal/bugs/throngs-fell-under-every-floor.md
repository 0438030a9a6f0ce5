# Resolvers in step were missed if they were split over routes, periods or cycles

Found by: a tester (load), in the first bound on throngs.

**How it showed.** Each of these was a false `go`.

| Input | Needed | Offered |
|---|--:|--:|
| One group whose cycles of restarts have drawn gaps and one offset | 15 | 20,000 |
| Weekly restarts on the hour, three at a time | 14 | 504 |
| Births on the hour, with unlike `loss`, `edns` and `max_ttl` | 16 | 230 |
| The last of a fleet of mixed programs that restarts at random | 262 | three times that |

**Cause.** Throngs were counted for each route, and each had to pass a floor before any were added up. Cycles came in only through the solver's windows, which have a floor of their own.

**Fix.** All series and all cycles are counted by site and beat, whatever their route (`overload/beat.go`). Unlike periods add up, as far as they keep one second of the minute. That replaces the throngs of routes, the gatherings and the windows' throngs.

The yardstick now adds such a fleet to every fifth input of its short phases. That showed three more bugs. Starts that jitter were not added to others in their second. A newcomer's second tries had no room at another site. And whether truncated tries were listed depended on an outage's end in a later phase, so one key had two reports.

**Test.** `TestNeededAllowsForAThrong`, `TestNeededAllowsInAShortPhaseFor` and `withScatteredFleet`.

**What is left.** Periods that are not whole minutes, and turns of a cycle, [were added up later](unlike-rhythms-met-unseen.md). The records still lack a burst that the solver does not follow, but a `go` is then played.

**Cost.** The examples `halvard` and `storm` need within 2% of what they did, and one phase of `recurring` 15% more.
