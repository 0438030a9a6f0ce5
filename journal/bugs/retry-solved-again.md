# A retry solved the load again

Found by: the review of d138f83.

**How it showed.** When workers failed in the verdicts, the leader began with the census, and solved for minutes more.

**Cause.** The checkpoint was only made for peers, and was released with the failed try.

**Fix.** A try that ends after its solve leaves its checkpoint in the pool, unless the run is no longer wanted.

**Test.** `TestARetryDoesNotCountOrSolveAgain`.

**Cost.** None.
