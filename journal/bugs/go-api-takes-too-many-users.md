# The Go API took more users than can be judged

Found by: a tester.

**How it showed.** With 2e17 users, `Rehearse` answered "The plan has no limits" for a plan that had some.

**Cause.** Only the service checked the total.

**Fix.** `engine.Job.Users` checks it for both.

**Tests.** `TestRehearseRefusesTooManyUsers`.

**Cost.** None.
