# After an upgrade, `destroy` asks again for the reason of `revoke`

Found by: a tester of the upgrade.

**How it showed.** A limit was raised under d9cac0c3, and `revoke` gave a reason for it. After the upgrade, `destroy` needed another.

**Cause.** No step of that release set `TermsSince`.

**Fix.** The change of model sets it to the last irreversible step that followed a turn.

**Test.** `TestAnOlderStepsReasonForATurnAnswersForTheTerms`.
