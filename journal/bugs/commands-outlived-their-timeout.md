# Two commands outlived their timeout

Found by: tests of the clients.

**How it showed.** `verdicts` into a full pipe kept its data folder locked for as long as the reader paused. A second `cluster add` waited for the first without a limit.

**Cause.** Neither a write nor `flock` watches a context.

**Fix.** A command whose time has run out is waited for five seconds more, and then left behind. A tester found that its error could block in the same pipe, so that is not waited for either. The lock is tried until the timeout.

**Test.** `TestACommandThatIsStuckEndsSoonAfterItsTimeout`, `TestEveryCommandThatIssuesOrRevokesWaitsForTheFolder`.

**Cost.** None.
