# What keeps a long record cheap to judge, read and hand over

A real rollover takes an update a day for two years. At 2ef3e40e, four things grew with that history or with the whole inventory. [past-figures](past-figures.md#a-long-record) has the result.

## Lost users

The limits count users, so taking users from a resolver makes room for its failure. The ledger kept one running sum, in which a neighbour's or a newcomer's rise hid another's fall.

| Option | Result |
|---|---|
| The running sum, checked against seven earlier populations | Each baseline cost about a second at 2 million rows, and only moved the edge. |
| Add up every fall by id | Estimates that go up and down soon add up to a tenth, so the gate asks for reasons that nobody needs. |
| Keep each resolver's most users, and judge by the outcome | Chosen. A fall matters only if that resolver fails or is unknown, and the falls together exceed a `go`'s margin. |

Each amendment saves the list of those that lost users. The gate reads records only for a phase whose margin is below the sum of all falls, so the usual step reads none.

## Corrections

An install is a promise unless a step or an observation follows it. A corrected date can turn one into a promise, so a correction compared every earlier population with the next: 131 processor seconds after six updates of 2 million rows, and 458 after 536 updates of 20,000.

Each amendment now saves its last install, unless an earlier one covers it. A correction looks up one witness for each, and searches again only if that witness was retracted. Amendments of log format 4 saved nothing of this. They are compared once, at the next amendment.

## Export and verification

The export gathered every chunk first, and `--verify` read the whole file, up to 2 GiB. Both now stream the same JSON, so earlier exports still verify. An archive would have been simpler to stream, but it would have been a second format to keep for ever.

## What a question reads

These are processor seconds on a busy machine, measured once each.

| Change | Measured on | Before | After |
|---|---|--:|--:|
| Read only the ids, groups, owners and users, in batches, and only of shards whose records matter | `owners`, 2 million rows | 12 | 4 |
| Skip the layers of facts unless an update changed one of those in the chunk | `owners`, 200,000 rows, after four updates of 40% | 1.1 | 0.65 |

An index of owners would make one owner's verdicts nearly free, but every update would have to keep it. Opening the chunks is the largest part of what is left.

`observe` watched each resolver through all sealed phases, and a watched resolver cannot use the automaton. It now plays unwatched up to the days of the signals, and stops after them. It also drew the whole inventory once more to find the caches, which took 4.6 of 41 processor seconds. At 200,000 fresh rows it now takes 4.4, and at 2 million after 60 updates 103, where the aim was 25. That is mostly the replay itself, which a rehearsal pays too. Keeping each resolver's keys by day with its records would avoid that, at a cost to every rehearsal.

## Who answers questions

| Option | Result |
|---|---|
| The replica | A ranking of owners took 9 processor seconds from the node that keeps the journal. |
| Workers, each for its shards | Not built. A ranking needs a client's record beside its cache's, which another worker holds. Workers also take no calls, so each answer would pass through a coordinator anyway. |
| A coordinator | Chosen. It has the chunks in its cache, and already collects the blocks and checks them against the seal. |

A download may outlast its coordinator. Holding the whole answer on the replica, compressed, worked for `owners` and `diff`, but not for the gigabyte of all verdicts. So the replica passes the bytes on and keeps their hash. If the coordinator fails, another gives the whole answer again, and the replica leaves out what it has sent once the hashes agree.
