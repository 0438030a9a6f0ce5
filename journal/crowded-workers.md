# A thousand workers on one machine take turns

**Problem.** `rollcall up --workers 1000 --coordinators 10`, held to 8 cores of a busy machine, was ready in about 3 s but never finished the 2-million example. A trial with a fake engine that only slept had shown nothing wrong.

The logs showed why. With 125 busy processes to a core, heartbeats came too late. Workers left their coordinators, their ranges were given out again, and the handshakes added more load.

**Options**, one run each on those 8 cores:

| Option | Finished | "The coordinator has fallen silent" | Nodes up at the end, of 1,015 | Memory |
|---|---|---|---|---|
| Leave it to the kernel | Not in 150 s | about 79,000 | 5 | 13 GB |
| Workers at `nice 19` (not committed) | Not in 100 s | 1,459, but coordinators gave up on workers 7,816 times | 80 | 33 GB |
| At most two workers to a core compute at once | In 96 s, with the embedded run's digests | 62 | 1,015 | 14 GB |

Lowering the priority was a wrong guess: it fed the coordinators, and left the workers starving each other.

**Choice.** Turns ("Let a crowd of workers on one machine take turns", 209e728), used only above four workers to a core. Longer timeouts would have slowed the recovery from every real fault. The turns are expiring slots in shared memory, not file locks, because a paused process keeps its locks.

**What is left.** The run cost 520 core-seconds, against 53 embedded. Idle heartbeats alone took 1.3 to 2.7 cores. A thousand workers on one machine are for testing, not for speed.
