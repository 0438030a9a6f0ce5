# The gate goes by outcomes

## Problem

An amendment was shown in later reports only if it was on a list of ways to loosen a run, and none of them closed the gate.
A real rollover with a tenth of its users failing was refused its `revoke`. After one added resolver of a million users, the
step was saved without a reason and the report had no mark. Adding a mend did the same, and so did forgetting the file with
the stuck hosts while adding two offices, because only totals were compared.

## Options

| Option | Consequence |
|---|---|
| Lengthen the list | Each of some thirty fields of a resolver can make a `go` easier, and so can sites, faults and steps. Not built. |
| Rehearse the amendment aside, and refuse it without a reason if it turns a phase | `amend` would wait for a whole rehearsal before it saves anything, and could not work while no worker is up. Not built. |
| Work turns out from the entries whenever a report is read | The gate is in the ledger, so it would be done twice, and old log commands would replay to refusals. Not built. |
| Note in the ledger what was not a `go`, and look again when the reports are complete | No further computation. The list shrinks to the two exempt changes, where a gap costs a reason and not a false `go`. |

## Choice

The fourth (`journal/turn.go`). The service decides only whether an amendment is exempt, and words what changed. For that it
matches the two populations by id (`internal/population/compare.go`), which also counts those who leave.

A phase without a report counts as not a `go` in a real rollover. Otherwise bad evidence could be saved and replaced before
its report arrived. In a rehearsal it does not count, since people amend those while they run and no gate depends on it.

At first an amendment that left a phase no-go was forgotten, so padding that fell just short, followed by a later date, opened the gate
without a mark. Only a rehearsal of the exempt change alone on the older inputs could tell whether the `go` needs both. Instead
the phase stays noted until it is a `go`. That costs a needless reason when the earlier amendment did not help.

An amendment made while every phase is a `go` turns nothing, but added users make room for bad news that comes later. Marking
every addition would cry wolf at each new office, and a threshold would let padding just under it through. So each sealed `go`
notes the fewest users with which it would stand, and an amendment that raised the users is a turn once some `go` needs more
than there were before. That figure comes from the rule with the least margin and from the worst minute, and counts the
newcomers' own failures too. Other hopeful changes made while all is a `go` still leave no mark, except installs that are still to come.

Evidence from the future cannot be refused by the clock, because drills record a whole rollover in advance. The gate instead
compares the evidence with the date of the step, and asks the clock only if the step itself is not ahead of it.

`--seal` stays optional. Requiring it would break every runbook written from the released manual, and a script would only
copy it from the report. What it was to guard against, an amendment that nobody noticed, now closes the gate by itself.

## A wrong turn

A plan that ends within a TTL of its last change was first made an error of `check`. But such a plan may be a sound rollover
that is merely cut short, and one that is written only to check a waiting rule often is. It is a warning that leaves its last phase undecided.

## The exact cases at format 5

The manual has these in short.

| Case | In `report --json` |
|---|---|
| The current phase or a later one is not a `go`, on any of the run's seeds. | `decision` of each phase and forecast, and `seeds` |
| An amendment or a correction has turned a phase into a `go` since the last irreversible step. | `amendments[].turned` |
| Resolvers that fail or are unknown in a `go` have lost more users than its margin. Each counts from the most that it has had since an amendment of its users, or an irreversible step, gave a reason. | |
| Saved signals lag the forecast. | `signals.lagging`, and `signals.findings` if several do |
| A saved look at the real root found [a departure](../docs/guides/watch.md#saved-findings). | `watch` |
| Signals were compared before a step got a date that lies before their day: by a correction to an earlier date, or by being entered under another plan. Save their log again, or a later one that could lift a lag of the same keys. | |
| The `go` rests on promises: on some seed, a resolver has a mend that no later observation outranks. | `promised` |
| Since the last irreversible step, an amendment has changed a resolver's `installs` or added a resolver with some, and one of them was still to come, even after the plan's end. That is a promise too, also if it looked past only by a date that was later corrected, or by the evidence of resolvers that were dropped. It stays past if the corrected date is after it too. While evidence stands that was entered before its date, every install after the last saved step counts, except in a drill. | `amendments[].changes` |
| Some resolver may validate only because its state or its forwarder was assumed, or no resolver has any users. | `guessed` |
| Since the last irreversible step, an amendment has dropped resolvers while the run rested on promises or such assumptions. | `amendments[].changes` |
| Since the last irreversible step, an amendment has deleted such an assumption from a row's `assumed`, and brought neither that field nor a newer observation. | `amendments[].changes` |
| Some evidence is dated after the step. | `last_observed` |
| Some evidence was entered more than a day before its own date, by the journal's clock, and has not been retracted. This does not apply to a drill, whose step is itself dated ahead of that clock. A dry run is a drill's only if the last saved step is ahead too. | |

- **A `go` that comes in two stages.** Suppose that you add a step, and the phase is still a `no-go`. Then fresh evidence makes it a `go`. It may have needed both, so the report says that the first amendment "may have helped".
- **Dropping a step** that was forecast not to be a `go`. An irreversible one counts as dropped if its id passes to a reversible one.
- **Amending a real rollover before its reports have come.** Nobody knows what those phases would have been, so a `go` in them counts as a turn. Wait for each report before you amend again. In a rehearsal, such a phase counts with the last decision that it had.
- **Changing dates after others were no `go`.** A real rollover remembers each phase that was no `go` on any dates, in its own plans or in a branch that forecast its next step, until an irreversible step finds it a `go`. Suppose that you amend it afterwards. If any step's date or id then differs from what the run had before that amendment, even by an hour, a `go` in such a phase counts as a turn. To postpone a `no-go` past the `end`, first put off only the `end`, and then move the dates.
- **Adding users to a real rollover.** The limits are shares, so more users leave room for more failures. It is a turn if any later `go` has more users failing or unknown than the earlier total would have allowed.

Dropping more than a tenth of the resolvers or of the users needs `--reason`. Resolvers that leave are counted by id, so newcomers do not hide them. Small losses add up until an amendment gives a reason. If you dropped some by mistake, send the previous population again, and that loss no longer counts. A fall in the `users` of those who stay is also [judged at the gate](../docs/concepts/gate.md#when-an-irreversible-step-needs-a-reason), resolver by resolver.

An amendment makes some reports obsolete. They stay in the journal, marked as superseded, and the gate is closed until new ones are sealed. Moving the next step makes the current phase longer or shorter, so that phase is computed again. New limits, a new population or a new model affect every phase. A safe point whose step was taken is never superseded. A rehearsal keeps its target, unless the amendment drops that step.

A branch copies the earlier steps and the reports that it shares with its parent, and those steps pass its own gate. Repeating the command saves nothing new. The repeat is refused if the parent has changed, so that it would now make a different run.

`amend --add-population` refuses an id or a group that the run already has. Repeating the command with the same files succeeds and saves nothing new. So does a file with only mends that the run already has.

In a real rollover, an amendment that changes nothing still gets an entry if it brings a new note or reason, and a repeated `rehearse` a `target` entry. So does a copy of an amendment or a finding that arrives after its repeat was saved. It adds its words, and undoes nothing that came since.
