# Restarts and elections

**Problem.** `TestSchedules -round-trip 200ms` had no step acknowledged in its two minutes, with either seed. At 80 ms, seed 1 had none either. Replicas restart there every two or three seconds. Each restart cost an election, and once most had restarted, each start cost 2.5 s of listening.

## The roofline

A script replayed the logged faults against an ideal journal. It keeps the start-up rule, but fails over at once, connects and catches up in two round trips each, and ignores held messages and the faults of coordinators and workers. The table has the share of the time that it could serve, and how often for nine round trips in a row, which a rehearsal takes. A step needs about five more.

| Seed 1, five replicas | Every start listens | Peers vouch | Nobody listens |
|---|--:|--:|--:|
| Near | 22% | 47% | 65% |
| 80 ms | 15%, 7 times | 41%, 18 times | 57%, 25 times |
| 200 ms | 13%, 4 times | 34%, 9 times | 45%, 12 times |
| 600 ms | 2%, never | 5%, never | 9%, never |

Seed 2, with three replicas, has one such stretch at 600 ms. So no journal with this rule can be expected to pass there.

## What was tried

Steps acknowledged in all twelve schedules, and the share of calls that were answered. These are single runs at a load of 60 to 100.

| Build | 80 ms, seed 1 | Seed 2 | 200 ms, seed 1 | Seed 2 |
|---|--:|--:|--:|--:|
| Before | | | 0 | 0 |
| The leader stays (4f7109ff) | | | 0, 1% | 0, 17% |
| That, and nobody listens, which is unsafe | | | 0, 17% | 2, 31% |
| The leader stays, and [better elections](bugs/slow-disks-pre-vote-cost-elections.md) | 0 | Passed | 0, 1% | 2, 20% |
| Those, and peers vouch (as d067fd8c, nearly) | 6, 30% | 18, 47% | 0, 1% | 1, 21% |

**The leader stays** when a follower restarts, if it has a caught-up majority without it. The spin model always had only that peer's counts forgotten. Raft forgets a member's progress only if it leaves and joins, so a voter that holds nothing stands in meanwhile. A leader must still step down once most have restarted, or it would pass by the listening and the check for a lost majority.

The simulation found two mistakes in that. A late message from the earlier boot made the leader forget which proposals it had appended, and one was applied twice. With that mended, a replica and its twin fed on each other's probes. Now a boot that comes back within a term costs an election, as before.

**Peers vouch.** This is **reverted**, since it too [let founders fork](bugs/vouching-let-founders-fork.md). The reasoning for it was as follows. The exception had been tried twice before. [The first](bugs/every-restart-listened-again.md) was dropped for gaining too little, and the second, a file, [let founders fork](bugs/quick-restart-let-founders-fork.md). Here no file is believed, but only a running process, by its own monotonic clock. Four things could make its word wrong:

| Danger | Guard |
|---|---|
| The replica has forgotten a roster. | The peer keeps the latest that it ever knew of, and its log must hold that. |
| The peer was paused, or the words were held up. | They are dated by an echo of the peer's clock. |
| The replica listened while it could admit no call. | It echoes only what came after its listening. |
| All come back from images. | No witness is left, so all listen. |

**The cost** is one more sentence in the manual's assumptions. A witness that is cut off vouches for 10 s more. If within those the cluster makes the four changes that outgrow three founders, the other two return from images with their folders, and the witness is heard again, they do not listen. A suspended machine's clock may stand still, but that is a replica resumed from its memory, which is excluded already.

800 simulated schedules with slips passed, and 150 at a distance. They restart all voters of an earlier time together, so they seldom have a witness to mislead. That rests on three scripted stories, each with a deliberate bug. The spin models have no time, and do not cover it. [The first try to break it](trying-restarts.md) succeeded.

## Open

At 80 and 200 ms, seed 1 still has no step acknowledged. At 200 ms it had none even without any listening. At 600 ms the ideal has none. `TestSchedules` failed there for want of work, until [its time was counted in round trips](schedules-at-a-distance.md). `TestDistantReplicas` saves its steps before its schedule.
