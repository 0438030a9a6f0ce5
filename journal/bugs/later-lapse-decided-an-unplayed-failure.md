# A later lapse decided whether a failure was sure

Found by: `TestTheFutureReachesNoPhaseOfAnyKindOfInput`, in 4 of about 4,500 inputs.

**How it showed.** After the play's budget had run out, a forwarder was `fails` under one plan, and `unknown` under another with the same past.

**Cause.** `Account.unmoved` asked whether the resolver or a cache has lapses anywhere in the plan.

**Fix.** Only lapses that have begun count.

**Test.** That one, which keeps the seeds.
