# Commands and routes ran outside the budget and the timeout

Found by: tests of the clients, and a test that tries every command and route with a large input.

**How it showed.**

| Work | Budget, MiB | Took |
|---|--:|---|
| `sweep --draws 200 --timeout 3s` beside 100,000 rows | 160 | 30 s and 1 GB |
| `check --against` a zone of 212 MiB, with `--timeout 1s` | 100 | 31 s and 790 MB |
| `observe --totals` for 400,000 resolvers | 64 | 160 MB |
| A running `watch` | 64 | 543 MiB |
| A replica's dry run of one row beside 60,000 groups | 256 | 600 MiB |
| A replica's decoding of 9 MB of empty `looks` | 96 | 1,266 MiB |
| The console's ranking of 200,000 owners | 256 | 640 MB |

A sweep that fitted alone got status 409 beside another. `lab`, `restore` and `backup --verify` had no timeout.

**Cause.** Each piece of work had to ask for its own guard, and the test for other work was written only for writes.

**Fix.** [Confinement](../confinement.md) of every command and request. Work that cannot be interrupted asks for room
first: a whole file, a body of very short objects, and the two trees of a dry run. That compares only the groups that
differ. The console weighs a ranking by its owners, and not by encoding it.

**Test.** `TestEveryCommandKeepsToItsTimeoutAndBudget`, `TestEveryRouteKeepsToItsTimeoutAndBudget`,
`TestARouteWithoutAGuardOfItsOwnIsConfined`, `TestASweepIsRefusedForGoodOnlyIfItIsAlone`,
`TestADryRunComparesOnlyTheGroupsThatDiffer`.

**Cost.** What used to crawl on beyond its budget now exits 3. An error no longer names the stage that was stopped.
