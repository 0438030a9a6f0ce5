# A run on several seeds has twins

**Problem.** A `go` on one seed can be luck. A real rollover that is registered with several seeds must be a `go` on all of them for two years, through every amendment, and the gate must know that without asking a client.

| Option | Consequence |
|---|---|
| The command runs a sweep before each irreversible step | The gate would live in the client, and a program that uses HTTP would pass it by. Not built. |
| Coordinators compute several seeds for one run | Every claim, result key and progress report would need a seed, and old and new nodes would have to agree on that during an upgrade. Not built. |
| The service registers a run for each seed after each write | A crash between the two writes leaves reports that nobody computes. Each amendment leaves more runs behind. Not built. |
| The ledger keeps a twin for each other seed | One command changes them all. To a coordinator a twin is an ordinary background run. |

**Choice.** The fourth (`journal/seeds.go`). A twin takes no step and forecasts every phase, so the ledger can give it any new inputs without rewriting a history. When its reports are all there, one `seed` entry in the run names the worst of them. An export therefore proves that phase of each seed, and not every phase.

**What went wrong.** The first view had only the worst decision over all seeds. After a failed switch that is `no-go` for ever, and it hid whether the steps to come were a `go` on every seed. The forecast now has its own line.
