# Making an update cost what it changes

**Problem.** At 2ef3e40e and 2 million rows, an update of one row took 114 processor seconds, which was more than the first rehearsal. The command packed every chunk again (17), the replica read all rows three times (43), and the workers computed every shard (50). [Evidence](runs-of-model-5.md#updates) has today's figures. Before [observations were made cheap](looks-as-turns.md), on an overloaded machine, a rehearsal from the file took 82, an update of 2% from 39 to 68 within 60 days, a day of signals 235 and then 186, `observe` 114 and a corrected date 144. Those here are processor seconds of single runs on a busy machine.

## Reusing records

| Option | Result |
|---|---|
| Key each shard by its rows, caches and shares, and let workers keep its result | Not built. An update of 2% touches every shard, and one newcomer moves all rows after it to other shards. A shard would also have to return to the worker that has it. |
| The same, with shards that end where a hash of the id says so | Not built. It mends the newcomer, but not the 2%, and every reader counts on shards of one size. |
| **Simulate the changed rows twice, and subtract** | Chosen. The unit is the row, so 2% costs about 6%, with the clients of changed caches. After a newcomer the records are only copied to their new places. |

The leader does it, because the earlier blocks come together there anyway, to be held against their seal. Workers and the sharing of work are unchanged, and whenever anything is missing there is an ordinary round. The price is that the leader works alone. So it takes on fewer rows the more threads its workers have.

Everything in a tally is a sum, but for the longest failure. If a changed row held that, the blocks are searched until an equal one is found.

A random test holds the revised result against a fresh one, byte for byte. It showed one wrong guess: that a record depends only on the row, its caches and the origin. Timers are drawn again at the population's first date, so one older look moves everybody. Such an update takes a round.

A poll for blocks passed over a coordinator without workers, since it could compute nothing. With revised blocks on that coordinator's disk, readers then rebuilt them all.

## The census

A new census derives every row to find the few of its sample, which takes four times as long after two years of looks. So the leader edits the earlier sheets: it takes out the entries of the changed rows, and puts in their new ones.

That passed a random test at 20,000 rows, and at 2 million it did not find all the entries to take out. How a resolver's queries were cut into entries depended on what the automaton had learned, and so did the census itself. The edit was withdrawn, and came back once [that was mended](census.md#the-same-figures-everywhere). Where an entry is not found, the census is still taken anew.

## Each change's gain

| Change | Work | Before | After |
|---|---|--:|--:|
| The replica checks only changed rows, and updates the latest date from them | One row of 200,000, replicas | 2.5 | 0.4 |
| The leader revises the verdicts | The same, workers and then leader | 4.4 | 0.1 |
| The census stands if its sample sends the same | One row of 2 million, workers | 11 | 0 |
| The census is edited | 2% of 2 million, workers | 9.8 | 0.1 |
| A saved run vouches for its inventory | A second rehearsal of 200,000 rows, the replica that takes it | 1.5 | 0.4 |
| Deriving reuses its memory | Loading 200,000 rows with signals | 3.4 | 2.3 |
| Later dates are joined without sorting | Loading 200,000 rows after 730 updates | 5.2 | 3.8 |
| A repeated look is recognised without deriving | A further day of 200,000 signals against the first, command and replica | 7.3 | 4.3 |

A replica first remembered which inventories it had checked. Clients choose any replica, so that helped one write in three.

`GOGC=400` saved 3% to 13% and doubled the command's memory, and was left out. Remembering derived rows by their facts was not built: it would suit a log in which every source appears every day, but real sources come and go.

## What is left

[A later round](looks-as-turns.md) took these up. A day of signals from everybody was to take 70, and took 152. The workers have 96 of that, which is over twice their 42 for the same rows without signals: each row is derived for the census and again for the verdicts, and a resolver with looks is dearer to simulate. The command has 28, and the replicas 23. To get near 70, a look that only confirms a resolver's forecast would have to leave its records alone without a simulation.

From a file, the command spends 18 on reading 2 million rows. Half is parsing the CSV and its cells, and no other part is over a fifth. That was left as it is.

## When an update goes through all rows, at model 5

| After an update | Does only this | Goes through all rows if |
|---|---|---|
| The replica | Checks the rows whose facts differ | Evidence is taken back, or a row or a group leaves |
| The leader, in place of the census | Replaces the queries of the changed rows in the earlier sample. If they are the same and no site is near short, it need not even add them up. | The sample's size changes, or as below |
| The leader, in place of the round of verdicts | Simulates the changed rows and their clients, as they were and as they are. It puts the difference into the earlier tallies and verdict blocks, which it keeps on its own disk. | The shares, the plan, the mends or the population's first date differ; a generated group forwards to a changed row; the earlier records are gone; or the workers would be quicker, as they are from a sixth of the rows on |

A saved run vouches for its inventory under any plan with the same start, keys and sites and as many steps. So a branch, a sweep or a moved date costs the replica no pass either.
