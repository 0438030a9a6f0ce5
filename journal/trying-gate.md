# Trying to pass the gate without a reason

Somebody who did not write [the rule on routine amendments](routine-amendments.md) kept about 140 small records with the real
program, and asked the gate after each. Two ways were open:
[rows that do not say what was stated](bugs/unmarked-rows-passed-for-observations.md), and
[users that were cut with a reason](bugs/amendments-reason-answered-for-lost-users.md).

## What held

- `--update`, `--population`, `--add-population`, `--retract`, a plan, and `--new-model` together with those.
- Newcomers in a pool, in a generated group of caches, or made a cache afterwards. A change and its undoing.
- A reason on the amendment or at a reversible step answers nothing. One at `revoke` does not cover what comes before `destroy`.
- Three seeds, a branch, an approval without the reason, and a seal from before the amendment.
- Records of 2c2f673d, d9cac0c3 and 2ef3e40e, with twelve kinds of history each.
- **Turns, without setbacks.** Two amendments before any report, in either order, show the turn, since an awaited phase counts
  as no `go`. So does a step on another date. A moved date hides nothing: what is routine, not exempt and able to help is
  users, which are held to their strictest, and a corrected date or a new model, which count as if registered.
- **The tests of `observe` that pass over "not routine".** Each objection that they drop was printed. Those of the fixed
  stories were all for a stated setting, a retraction, a looser limit or another plan.

## What costs a needless reason

All of it is in the manual, and errs to the safe side.

- A newcomer or an observed setting that comes while reports are awaited is a turn "from incomplete".
- `--population` with a copy whose setting has changed, since that erases the earlier value. `--update` keeps it.

One thing errs the other way. An earlier release worded a dated look that also gave another `anchor_form` as a newer
observation, so that passes as routine.

## The fault test

Its checker was as strict as before about the gate, but did not check an entry's class, had no doctored record for the new rule,
and kept laxer rules for entries of model 6, which it never replays. All three are mended.

`TestApprovals` once had four refusals that were not due, on a starved machine. That record is lost, and eight schedules since
had none. With `-patience 3s` such refusals appear: the first lines of the stories run out of time unnoticed, and their later
lines meet a run that does not exist. That is the likely cause, and the test now fails in those words.

## Time

`World.NotRoutine` allocated four lists for each resolver. Seconds of CPU in it for 400,000 rows, on a busy machine:

| Each row has | Before | Lists made large enough at once | Lists reused |
|---|--:|--:|--:|
| A setting that was observed | 1.15, 1.32, 1.36 | 0.93, 0.93, 0.96 | 0.42, 0.43, 0.48 |
| A repeated value | 1.88, 2.25, 2.31 | 2.36, 2.46, 2.59 | 1.72, 1.87, 2.11 |

Both later columns also skip a derivation and some work on dates. A repeat still costs two derivations, which are its proof.

A healthy record with three imports and a log on each of 730 days, and three postponements, ends without a reason. That took
20 minutes with the real program against `rollcall up`, before the mark had to come with its amendment. A first try without a
cluster was given up in its eighth month: each command took up to 2 s, mostly to replay the log since the last snapshot.
