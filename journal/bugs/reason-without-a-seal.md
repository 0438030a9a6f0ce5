# A reason without `--seal` answered objections that came later

Found by: the developers' list of known gaps.

**How it showed.** An operator wrote a reason for one objection, and a colleague then saved a lag. The step passed both.

**Cause.** Without `--seal`, the command named whatever seal the run had just then.

**Fix.** The command now says so. The step is refused if, since the last step, somebody else has changed the seal, or the report has had objections but not all of these.

**Test.** `TestAReasonWithoutASealAnswersNoLaterObjection`.

**Not taken.** Demanding `--seal` with every reason would break scripts in which nothing can have been missed.

**Cost.** A script that meets such a refusal must pass the seal of `report --json`.
