# Two doubts read the root beyond their phase

Found by: reading [every reader of the World's lists](../foresight.md#the-readers-of-the-lists), and trying each suspect on the real program.

**How it showed.** Two plans that differ only after a step gave the phase before it two results under one key.

- An observed Knot's helper may restart it from day 39 on. If an outage from day 38 lasted three hours, 19 of 20 validated up to a step two hours into it. If it lasted three days, they were `unknown`.
- A BIND with a slow clock starts half an hour before a step, and has its clock set half an hour after. Its `risks` depended on whether that step changes the key set.

**Cause.** The first doubt asked whether the resolver is retimed before the hazard *ends*, and then covered the whole hazard. The second asked when the next set comes.

**Fix.** The first begins when the resolver may be retimed. The second takes every step to bring a set. Leaving later sets out instead would lose the doubt where the step does bring one.

**Test.** `TestNoListOfTheWorldIsReadBeyondAPhase`.

**Cost.** A step that changes nothing, or the plan's end, can put a hold-down in doubt if it falls between such a start and the setting of the clock.
