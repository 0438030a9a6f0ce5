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
