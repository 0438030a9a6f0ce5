# An amendment is routine, or it needs a reason

## Problem

[The gate went by outcomes](gate-by-outcomes.md), but saw a turn only if the bad news came before the amendment that made up
for it. For the other order it searched: it judged the record again without each amendment. That search
[opened the gate wherever it had not looked](bugs/gate-opened-where-its-search-had-not-looked.md), and ran simulations on a
replica for every report.

## Options

| Option | Consequence |
|---|---|
| Raise the bounds, and undo more kinds of change | Only trying every subset of the amendments is exact. Not built. |
| Object wherever the search has not looked | A record of any size or age would always need a reason. Not built. |
| Drop the search, and believe whatever turns nothing | Help that comes first always passes. Not built. |
| List what is routine, and ask a reason for all else | No simulation. A gap in the list costs a reason, and never a false `go`. |

## Choice

The last. `service/routine.go` has the list for the plan, and `facts/routine.go` that for a resolver. Each takes the routine
changes out and demands that the rest is equal, so a new field is not routine. The entry keeps the class, and the ledger reads
only entries, so a new command is not routine either. That deletes 1,160 lines, and adds about 460.

- **Facts are compared, and not files.** So `--update` and `--population` get the same answer for the same content.
- **A repeat must leave the derived row as it is.** Equal values are not enough: the present value with an earlier date
  narrows a gap, and without a date it erases the past.
- **An importer's row lists in `stated` what the user gave it.** That cell is kept as a fact, since a replica sees no rows.
- **An earlier release's amendment goes by the words in its entry.** Comparing its stored populations again would cost a
  comparison for each daily update, and they do not show what `--set` gave. So "added 1 resolver" costs one reason.
- **A turn is now only what the next complete reports show.** Before, a phase stayed at stake until it was a `go`, and dates
  that had once been no `go` were remembered. Both only guessed that an amendment "may have helped", which could befall any
  daily import that brought a newcomer. The rules remain for replaying formats 3 to 6.

## Numbers

`go test ./test/gate -run OnlyRoutine -released PROGRAM`, with `-records 1900 -first-seed 10000`, and with
`-records 100 -first-seed 20000 -resolvers 100000`. Each record has one to four amendments of 683 kinds, in a random order.

| Of 2,000 records | Records | The gate is open |
|---|--:|--:|
| Some amendment is not routine | 1,532 | 0 |
| All are routine | 468 | 454; the others have another objection |

2c2f673d took all writes of 1,994. It objected to none that this gate passes, and passed 1,364 that now need a reason. That is
the price. A healthy record with three imports and a log each week, and three postponements, ends its second year without one.

Classing 2 million changed rows, in `amend --update --no-wait`, in seconds of user time on a busy machine, three times each:

| Each row has | 2c2f673d | Now |
|---|--:|--:|
| A setting that was observed | 21.6, 26.1, 24.6 | 30.2, 35.5, 32.2 |
| A repeated value | 20.6, 19.6, 20.2 | 26.4, 28.3, 28.3 |

The later program also has the other changes of that day. A signal that only prolongs a look is not classed at all.

## What went wrong

- The first 1,900 records found two faults, in three records: a stated `seen_before` and a stated `assumed` passed for
  observations. The mark had the row's date and the cell's field, and those facts have another.
- That run proved less than it seemed to. Its caches had no `software` and were opaque, so every gate was closed anyway.
  Only the counts showed it. `TestTheRecordsBeginWithAnOpenGate` now guards that, and the figures above are from fresh seeds.
- The oracle was wrong four times, and the product right: a hold-down dates its row; `updates: opaque` in a signal is the
  importer's own word; a dated repeat outranks promises; and a whole population drops those whom an update brought.
- The objection first named entries by number. Then the order of the writes changed its words.
