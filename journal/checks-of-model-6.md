# Checks of model 6

[The manual](../docs/internals/testing.md) has the arguments. The machine was crowded. One rule about clocks changed after these runs, in b29875d5.

| Check | Commit | Result |
|---|---|---|
| 6,000 cases with evidence withheld | 0e12b850 | Six exceptions |
| 100,000 cases against the plain scheduler | 280e7785 | Equal, in about 40 minutes on four cores |
| 1,002 ordinary scenarios in the lab | 47d875cd | No missed failure, in 43 minutes on three |
| 1,000 [on the knife edges](knife-edges.md) | 47d875cd | 14 missed, in 9 minutes on three |
| 150 plays against the plain scheduler, from 7600000 | 47d875cd | Equal; 100 had drops |
| 5,000 pairs with an excepted fault | 8a3b6a04 | No new `go` |
| 400 whole plays against ones with a budget, from 7700000 | 8a3b6a04 | No contradiction; 161 ended early. The time did not allow 3,000. |

## Reuse

At 9276ec3b, 1 of 5,000 changed futures [reached a phase](bugs/plans-end-reached-back-through-a-drift.md), and 720 random records all had the reports of a fresh run. At d483c635, after that fix, 2,775 fresh futures and 220 fresh records passed.
