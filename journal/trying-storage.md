# Trying to break the fixes for lost data

All on the real program, by somebody who had not written them. What broke is in `bugs/`: [missing marks](bugs/lost-marks-let-a-journal-begin-again.md), [`--force`](bugs/force-still-replaced-records.md), [a folder without ports](bugs/folder-without-ports-was-ruined.md) and [a stale folder](bugs/stale-folder-recovered-a-working-cluster.md).

## What held

- An emptied or truncated `journal.db` is refused as damaged. A dangling link in place of it or of `nodes/` begins nothing, though one replica of several then gave exit 1 and no advice, and now gives 4.
- Read-only founders, given `--found` at their first start only, begin no second history. Nor do founders that d9cac0c3 removed, or that restart quickly.
- Backups of six releases give way to their own journal, also after a deletion, and not to another.
- Three replicas were upgraded from 2c2f673d one at a time. With none, one, two and three upgraded, we saved real rollovers, updates, logs, sweeps, deletions and backups into one file. No entry was lost or changed, also after a replica was wiped and after a restore. The irreversible step was refused throughout.
- A linked journal on a volume with 300 KiB free took a step, four deletions and backups, and stayed on its volume.
- `cluster rotate` refuses a folder that is one or two rotations behind, also with one replica of three down.

## What stays

- `--found` in a unit of read-only replicas lets them begin again. Refusing the flag beside an existing journal would expose it at the first restart, but would stop a sound cluster after a power cut. Such a replica warns at every start.
- An old copy of a lone replica's data passes for the latest.
- The spin models never covered founding: they start with all replicas caught up. The simulation covers the mark as an input, but not how a replica decides that input, which tests in `internal/deploy/node` do.
- The stranded worker's fix was only read, and its test run.
