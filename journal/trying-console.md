# Trying to break the console's fixes

Somebody who had not written them tried the real program, in headless Chromium and from the command line. What broke is in [unplayed time](bugs/observe-compared-unplayed-time.md) and [trials and objections](bugs/trial-opened-on-its-pasts-seed.md). This held:

- **Sweeps.** Two that share runs each keep their labels, also after one is deleted. `24h,1d` is one finished variant. A sweep of 2c2f673d opens without labels, and names its model.
- **Trials.** A what-if keeps its past after its origin is deleted, and after a performed date is corrected. So do a sweep and a branch of it, and a new what-if, branch and sweep of a record of 2c2f673d.
- **Branches.** One at each of a record's first four steps has only the shared steps as its past, so a `no-go` in any phase that its plan can move still decides. `report` and the exit code cover all phases. A branch of a seed's run, or of 2c2f673d, is judged as a whole.
- **Lags and objections.** With a saved lag on five seeds, before a reversible and an irreversible step, and after 0, 1 and 11 amendments: the overview, a phase's page and both downloads have the report's lag and objections on every seed. So do the dry runs. A seed's own run has the lag and the amendments.
- **Unplayed time.** The story, the tiles and Owners stop at the play's end, or say so.
- **Forms.** Stop cancels a what-if, an error goes once its field is changed, and a name with two spaces is found.

Two things are as the manual says, and may still surprise. A branch has only the first seed, so it can be a `go` where its record is a `no-go` on another. And a trial does not carry its record's saved lags.
