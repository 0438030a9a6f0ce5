# Trying to break the cheaper restarts

Somebody who had not written [them](restarts-and-elections.md) looked for a history that loses a step, reads a stale one, elects two leaders, forks the founders or believes a revoked key. One change of six fell. The rest is reasoning, with the runs below, and no proof.

## The histories

| Change | What was traced | Found |
|---|---|---|
| Peers vouch (d067fd8c) | A witness that is cut off in either direction, or suspended. Late words from earlier boots. Chains of restarts. Images that return one by one. | [Two forks](bugs/vouching-let-founders-fork.md). It is reverted. |
| The leader stays (4f7109ff) | A deposed or paused leader whose followers return from images one by one, so that none listens | Whoever deposed it was a majority. At the last of their restarts, it has none without them, and steps down. |
| | A late hello from an earlier boot that makes a peer look caught up. Twins. | The present boot must be heard again before all can acknowledge. That costs an election. |
| | A forgotten vote that is still on its way. Replies to a read from the earlier boot. | The marker outranks that candidate's log. Those replies came after the read began. |
| | Learners, and two or four voters | Nothing. Only an even number needs the stand-in. |
| Checkpoints aside (eb966236) | A commit, a change of members, an offer or Raft's restart during the encoding. Readers beside it. Entries during a restore. | Nothing |
| Both lanes (a17ccd08) | Repeated and overtaken votes and acknowledgements | They were always allowed, and name both boots. |
| Elections and early repeats (b5db4baf) | A proposal's attempts in three terms, the first of which returns with a later leader. A log that is being replaced by a checkpoint. | A log that holds an attempt holds the prefix which lacked all earlier ones. |
| The workers' shared question (35da99e7) | A coordinator that replays statements, or joins a worker to a question under way | The replicas sign a hash that covers the worker's own nonce. |

## Would the tests notice?

Each bug was given 120 schedules, then as many at a distance, or 150 s on a crowded core if that came first. The last had 120 schedules with changing members.

| Planted bug | Random schedules | Now |
|---|---|---|
| Keep counting a restarted peer | Caught, seed 1 | As before |
| Keep its withheld acknowledgements | Caught as no progress, seed 28 | Not kept |
| Keep leading when an earlier boot comes back | Caught, seed 34 | Kept |
| Send a proposal again that the log holds, or before the log has reached the term | Caught, seeds 2 and 1 | Both kept |
| No stand-in | **Missed** | A scripted story |
| Apply entries during the encoding | **Missed** | A scripted story |
| Keep the waiting entries across Raft's restart | **Missed** | A scripted story |
| Commit a change during the encoding | **Missed** | A scripted story |

The product passes all four stories. The first draft of one missed its bug, because the scripts' state machine ignores a repeated command. It now counts the calls.

The simulation did reach vouching. But it has one clock that never stands still, and brings all old voters back together, so it could draw neither fork. The spin models did not change, and were not run. They forget only the restarted peer's counts, as the code now does, but have no listening, stand-in or encoding.

After the revert, 750 schedules from seed 910000 passed: plain, with changing members, with slips, with both, and at a distance. So did the four fault tests of an upgrade from 2c2f673d, on real processes.

## Promises and fault tests

The guarantees were only reworded. The one assumption that had been added is gone with the revert. The manual said that any restart beside a majority costs nothing, which holds only for a follower.

Two changes to the fault tests were read. `TestTroupesAreCastTwice` has one more story, and waits for a new cast where an old one did. The replicas and coordinators of every test now have a health port. No limit, seed or workload is weaker.
