# Three slips of an operator were passed over, or got advice that could not work

Found by: a tester (operator's tools).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `serve journal` started empty in a folder that was restored without `--cluster`. | It looked only for its own file. | It refuses a whole cluster's folder. | `journal.txtar` |
| `observe --note` without `--save` saved nothing and said nothing. | The note was read only when saving. | It exits 2. | `observe.txtar` |
| `amend --new-model` refused an old record with a late step, and sent the operator to `amend`, which sent her back. | The advice was for a run of the present model. | It names `amend RUN PLAN --new-model`. | `TestALateStepOfAnotherModelIsToldHowToMoveOn` |

**Cost.** A script that gives `--note` without `--save` must drop the one or add the other.
