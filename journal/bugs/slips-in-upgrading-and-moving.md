# Small slips in upgrading, moving a replica and naming members

Found by: a tester (operator's tools).

| How it showed | Cause | Fix |
|---|---|---|
| After all the upgrade steps, a run kept a false `go` from a row that d138f83 had misread. | Stored rows are what the old reader made of them, and the files are not kept. | The steps say to give the files again, which the tester saw mend it. |
| `cluster issue` gave an operator the name `coordinator-3`, and `up --coordinators 3` then gave up. | Only names in use were refused. | Nodes' names are kept for nodes. |
| With a file from before `cluster move`, `status` said that nothing could be saved. | It knows only the file's addresses. | It says so, and the manual says to hand the files out again. |
| The new package had the released one's version. | It had not been raised. | It is 0.3.0. |
| A run that d138f83 had stopped by a false alarm could not be carried over. | An alarm is final, and nothing stored tells a false one from a true one. | None. The changelog says to begin the run again. |

**Test.** `TestMistakesAreBadInput`, for the names.

**Cost.** None.
