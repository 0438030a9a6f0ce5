# The fault test's checker lacked the rule for a step without a seal

Found by: the fault test.

**How it showed.** `TestChanges` said that saved steps were out of order. An operator had read an incomplete report, and sent `revoke` with a reason and no seal. A reader saw the complete report just before, and the step was refused.

**Cause.** The refusal was right: a colleague had amended the record since the last step, so the step [needed a seal](../../docs/concepts/gate.md#the-seal). The checker had never been given that rule. It explained such refusals by the incomplete report, which worked unless somebody had seen a later one.

**Fix.** The checker works the rule out from the amendments' authors and the fault-free reports, and not from the refusal's words. It also rejects a step that is saved against the rule, which it used to pass.

**Test.** `TestDoctoredStepsWithoutASealFail` and `TestOnesOwnAmendmentNeedsASealOnlyForANewObjection`.

**Cost.** None.
