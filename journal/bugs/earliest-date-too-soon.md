# A step still came too soon on its earliest date

Found by: tests that follow the advice.

**How it showed.** A switch that also lowered the TTL got the same error on the date that `check` gave.

**Cause.** The wait counted on a TTL that moves with the step.

**Fix.** The wait is worked out with the TTL from before the step. A step that publishes its own successor has no earliest date.

**Test.** `TestAStepOnItsEarliestDateKeepsTheRule`, on 500 plans.

**Cost.** None.
