# Workers redialled without rest, and a damaged replica restarted for ever

Found by: 500 workers without a quorum, which used five cores, and a reading of the units.

**Cause.** A coordinator without a quorum turned each dial away, and the worker came back within 320 ms. A damaged replica exited 1, after which its unit starts it again every 500 ms.

**Fix.** The coordinator keeps the dial waiting. The worker's time limit then doubles up to 8 s, and it is let in as soon as there is a quorum. A worker also asks the replicas ever more rarely while they fail. `serve journal` exits 3 for a damaged file, which the unit does not restart.

**What was tried.** One run each, with 60 workers, two coordinators and no replica for 50 s, on a busy machine:

| | Cores of the workers | Of the coordinators | All back after |
|---|--:|--:|--:|
| Before | 0.25 | 0.31 | 3.8 s |
| Pauses of an eighth of the outage (b3f3d45f) | 0.06 | 0.14 | 10.2 s |
| Dials that wait (3a6c9399) | 0.05 | 0.13 | 3.4 s |

The replicas' listening is 2.5 s of each last figure. The 500 workers were not run again, and neither was the unit under systemd.

**Tests.** `TestAWorkersDialWaitsForTheQuorum`, and `journal.txtar` for the exit code.
