# Which runs are played to the end

**The problem.** Playing every query can take hours, and is wasted on a plan that has already failed. So the play ends at a budget. Some users need the rest all the same, and a real rollover's record must not have holes.

**`--play-all` is an input.** It changes records, so it is in the run's inputs and in every phase's key. An amendment, a branch, a seed's run and `journal --verify --rehearse` then all compute the same thing with no code of their own. The field is left out when it is false, so the hashes of older entries stand.

**A real rollover has no budget at all.** Only its saved phases need that. Three ways were weighed, and only the last was built.

| Option | Against it |
|---|---|
| The number of saved steps is an input | Every step changes the keys of all later phases. An irreversible step would void the forecast that has just let it pass. |
| Replay a phase when it is saved, if its forecast was cut short | One key would have two results, which elsewhere raises an alarm. |
| No budget, forecast included | A plan with months of overload takes long to register. Rehearsing it first shows that. |

The last is also right for the gate, which asks only about the current phase and those ahead. After a past `no-go`, a budget would leave those `undecided` although they might be a `go`.

**How long the rest would take** is the events so far, scaled by the simulated time that is left. Either time counts as a day at least, or a budget that ran out in a storm's first minutes would foretell years. It is worked out when the report is read, and is in no seal.

**Two budgets.** `recurring` has 766 million events, or 383 for each resolver, so the first budget of 100 cut it short. One budget of 450 would make every deep `no-go` wait four times as long for records that its reader will hardly use, since the plan has to change. So only a plan without limits gets 450. `recurring` is one, and has nothing to give but its records.
