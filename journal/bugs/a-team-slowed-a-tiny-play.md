# A team of helpers slowed a tiny play

**Found by** timing the shared case `runs-evict-each-other` in turns with 2c2f673d. It has 100 resolvers and 200,000 exchanges, and took twice as long as in that release.

**Cause.** Since [the team](../wait-of-the-play.md), helpers stay awake between exchanges and play ahead. With so few resolvers an exchange takes 0.1 ms, and handing its parts from core to core costs more than they do. Half of the profile was helpers that spun.

**Fix.** A play of under 1,000 resolvers has no team. These are single runs side by side, on four threads of a crowded machine.

| Resolvers | With a team: seconds, core-seconds | Without | 2c2f673d |
|--:|--:|--:|--:|
| 100 | 36.7, 125 | 22.9, 25 | 21.2, 23 |
| 900, for six days | 7.3, 19 | 4.4, 4 | |
| 3,000, for six days | 11.3, 33 | 14.8, 23 | |

[A later rule](../threads-follow-work.md) took the place of that number.

**Test.** None, since only the wait changes. The play's own tests keep the team at every size.
