# A `go` rested on the hour at which a new key was seen

**Found by:** a wrong oracle. A random test of [late hold-downs](late-hold-down-went-by-its-hour.md) gave each exact hour of change another id, and so other draws. Its complaints were thus about plain luck, and the next question was whether [the check of luck](go-rested-on-the-hour-of-a-fetch.md) saw that.

**How it showed.** Each of these was a `go` on 3 to 5 seeds of 12, and a `no-go` on the others.

| Who has all users | What the hour did |
|---|---|
| A Knot that goes off 12 hours after the publication, for 45 days | It saw the key before it went, or too late. |
| A PowerDNS that gets the key 20 hours after the switch | Its old copy lasted that long, or did not. |
| A resolver behind a cache, with bad signatures from 12 hours after the publication | The cache had the key by then, or not. |
| 400 small clients of a cache that goes off then | Likewise |

Of 216 random resolvers that validated on their own draw, and failed on at least 2 of 12 others, 93 were a `go`.

**Causes.** There were three.

1. Nobody was replayed under a steady root, as if only the root could make an hour matter.
2. A resolver's replays kept the hour of its caches.
3. A cache's clients were looked at only if the cache itself failed. One that hands on a key too late does not.

**Fix.** Every `go` is a bet, and a replay retimes the caches above too. A cache is also replayed with eight made-up followers of RFC 5011 below it. If one of those fails, its real clients are played at that hour, as before. None of the 216 is a `go` now.

**Rejected.**

- Replaying everybody under a steady root took a `go` of 100 resolvers from 0.06 to 1.9 processor seconds. So one whose life has only restarts, and whose hold-down is not tight, is left out there. It now takes 0.1.
- One pupil with the worst hour fails on the cache's own draw too, and so hides the hours that matter.
- A sample of real clients would need a pass over the population for each cache.

**A wrong guess.** That the doubt of a plain cache's timer had made it needless to drop that cache's starts in its replays. Its luck with a revocation still needs that.

**Cost.** Each run with a phase that is a `go` has the pass that finds the largest resolvers. No record changes.

**Since.** [More lives are replayed](a-quiet-life-was-a-short-list.md), and so are [some real clients](small-clients-shared-their-caches-luck.md).

**Test.** `TestNoGoRestsOnTheHourAtWhichANewKeyIsSeen`.
