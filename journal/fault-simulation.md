# Simulating faults in one goroutine

**Problem.** The four promises must hold under faults that real processes meet too rarely to test, and a failure must
be reproducible.

**Choice.** The four parts that decide anything are state machines without goroutines or clocks: the replica, the
ledger, the choice of a run's leader, and dispatch. The simulation drives those, and replaces what surrounds them
([its README](../test/simulation/README.md)). The model of the resolvers is replaced too, so that a schedule of 20
simulated seconds and about 40 steps takes 0.1 core-seconds. The cost is that the goroutines, sockets and engine are
not covered here, and that the simulation's own wiring has to be kept like the real one.

Reads are checked against the one order in which commands took effect, which the simulation can see. So it needs no
search for a linearization.

## Results

Seeds 20,001 to 30,000 at "Document how work is shared" (f8f0f54): no violation, in 18 core-minutes.

| Faults | | Work | |
|---|---|---|---|
| Crashes | 69,123 | Commands | 1,538,134 |
| Old or empty disks | 42,534 | Reads | 1,446,735 |
| Total power losses | 14,050 | Steps | 421,619 |
| Pauses | 56,691 | Amendments | 264,803 |
| Processes cut off | 154,643 | Branches | 47,047 |
| Writes that found a full disk | 534,694 | Reports | 707,160 |
| Late or repeated results | 205,195 | Elections won | 77,352 |
| Seals from a deposed coordinator | 9,218 | Checkpoints transferred | 22,631 |

Every run had finished a median of 0.48 simulated seconds after the last fault, and at worst 3.1.

There were 17 deliberate bugs then. Random schedules caught 14, each within the first 100 seeds, and the other three
needed a scripted story. There are now [19](../test/simulation/README.md#deliberate-bugs).

## What it found

Neither bug broke safety. A seed names a schedule only for the code of its time.

| Seed | Bug | Fix |
|---|---|---|
| 1388 | Withheld acknowledgements made appends multiply without end ([start-up-rule.md](start-up-rule.md#mistakes)). | "Simulate the cluster under seeded faults", b5ff271 |
| 13704 | A coordinator whose claim failed, and who then gave way, counted itself as cut off for ever. It lent its workers to nobody, and if it had the only ones, nothing moved again. | "Stop an abandoned claim from marking a coordinator as cut off", f312e1d |

## Mistakes

- **The first 10,000 schedules passed with the second bug in place.** The simulated coordinator lent its workers whether
  or not it was in touch with the journal, and the real one does not. The bug showed once the two were compared.
- **A slow worker stayed slow after its fault had ended**, which looked like a recovery of 15 s.
- **A deliberate bug was judged by whichever violation came first.** Letting a rolled-back replica vote sometimes stalls
  the cluster before any schedule loses a command. The test now plays on until it sees the violation that it expects.
