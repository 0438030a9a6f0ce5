# A `no-go` that was not played can be false

Found by: the developer, in 3,000 fresh random inputs. **Still open**, and no fix has been tried.

**How it shows.** Decided as too large to play, four phases were a `no-go`, but a `go` in the yardstick's lottery. One is chance: it is a `no-go` in 13 of 20 lotteries. The others are one in none of 20.

| Input | By the records | At its own size |
|---|---|---|
| 7702851 | Overload fails 2,647 resolvers, and none when played. That passes for [a clear `no-go`](no-go-rested-on-an-estimate.md). | It is played, and `undecided`. |
| 7700216 | 54,808 users fail, which the report blames on overload. | The same |
| 7700291 | 47 resolvers fail in the first minutes, of `signature-expired`. No overload is involved, so the records or the play are wrong. | It is a `no-go` too. |

**Cause.** Not traced. The first rests on the solver's shares, and the rule for a clear `no-go` is tested, not proved.

**Test.** `TestANoGoThatIsNotPlayedHoldsInAPlay`, as a known issue.
