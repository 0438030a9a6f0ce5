# The scheduler on 32 machines

## The question

One machine of 32 cores cannot show three things: whether a rehearsal gets quicker on eight times the cores, what processors of unequal speed and a real network do to a crew, and whether a sweep grows with the workers. The targets are stated for 32 workers of eight cores, in turns with 2c2f673d, so that is the smallest cluster that answers them. Four of those workers stand for the small cluster.

Two coordinators have eight cores each. Three replicas and the client have two each. Traffic goes through tunnels that use the machines' own cores, and processors differ by up to a factor of two.

## A first look, at bde1d629

Other tenants took up to half the busy time of some machines. The new build logged at debug level. Every run is listed, and equal seeds gave equal digests in both builds.

| | 2c2f673d | bde1d629 |
|---|--:|--:|
| `halvard`, seconds | 14.0, 9.1 | 8.2, 5.9, 7.2, 6.2, 4.5 |
| On four workers | | 9.0 |
| At 2% | | 25.2, 14.9 |
| A sweep of `halvard`, runs an hour | | 5,144 (32 runs), 7,421 (96) |
| On four workers | | 1,130 (8) |
| With ample capacity | | 24,472 (64) |
| On four workers | | 4,066 (16) |

The run with faults was void, because its script killed both coordinators.

- **The `go` waited for the lottery with the most load,** which has twice the work of the records' and got five workers. The records' had 16, and two guesses had ten. In one of the two runs neither guess was needed.
- Before its cast, that lottery took three censuses in turn to look for a calm: 1.0 to 1.5 s.
- The median troupe of 16 worked for 1.7 to 2.7 s, where an even split would be 0.3. The conductor's own time was 1 s, and 4 to 8 s with the most load.
- A calm run shed two or three slow workers, at 0.4 to 0.8 s each.
- The censuses took 1.0 s, a third of it in the leader's tally.
- One round of verdicts waited 0.6 s of its 1.1 for nine shards on a stalled machine.

## A second look

The fixes that followed were never timed on machines. What does a `go` now wait for, and what does losing a tenth of the workers and the leader add? The cluster is the same.

## A third look

On other machines a calm `go` shed up to six workers, and had no reserves. Do narrower crews do better, does shedding pay, and are the stalls those of memory that the host has taken back?
