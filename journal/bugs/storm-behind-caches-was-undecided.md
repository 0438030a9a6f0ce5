# A storm behind 300 caches was `undecided`, although it fails nearly everybody

Found by: a tester (load).

**How it showed.** 300 PowerDNS caches serve 600,000 clients, and their only site falls to one query a second. By the records 5,962,100 of 6 million users fail, but the phase was `estimated-breach`. With the same users on 6,000 clients it is played, and is a `no-go`.

**Cause.** The truth is not open. But a play was all or nothing, and the whole phase is far too dear. Nor is it [a clear `no-go`](no-go-rested-on-an-estimate.md), since estimates have been far out where few resolvers fail, or through a cache.

**Fix.** Nothing that follows can undo a breach. So such a phase gets one lottery of at most 20 million events, which is judged each time that its cost has doubled, as if nobody failed from then on (`reference.Play.Glance`). If that is a `no-go`, the phase is one. Its figures are still marked as estimates.

**Test.** `TestANoGoThatIsTooDearToPlayStandsIfItsBeginningShowsIt`, whose second input must stay `undecided`.

**What failed.** Judging only when the budget was spent took 55 s for this input. Letting fewer failing caches make a `no-go` clear would have been one more untested allowance.

**Cost.** This input takes 11 s on four busy cores, and took 1.6. Such a run now needs [a play's memory](../../docs/guides/cluster.md#memory), and stops without it. Runs of over a million resolvers are not played for this, so they stay `undecided`.
