# Withholding evidence removed a resolver's load, and turned a `no-go` into a `go`

Found by: the review of d138f83.

**How it showed.** 100,000 opaque resolvers without candidates sent nothing. Clients of an opaque cache never turned to the root. A resolver that was unknown until its observation sent a healthy one's load. And two groups that listed their busy candidate in different places were never busy at once.

**Cause.** The census and the play counted what was known, with one candidate number for everybody.

**Fix.** The census keeps doubtful load apart. The shares go without it, and `needed` and the play have it: all candidates at once, `Resolver.Doubt` for one in doubt, and `MostOfUnknown` at every site for one without candidates. Each of the last two includes a query a second, since such resolvers might all be in step.

**Test.** `TestWithholdingEvidenceGivesNoGo`. The random inputs of `reference` now have such resolvers, and hold `needed` to a play with the most load.

**What failed.** A `go` was at first played only with the most load. In random input 890 that load scattered a group in an early burst, so that it missed a later cut in capacity which hurt it with less (`TestAGoMustStandWithLessLoadThanTheMostToo`). So the known load, and each candidate's, is played too. The unknown at first made every small TCP lane short, even while nobody else used it, and `remedy` then outlasted the fault tests. Combinations of candidates were not tried one by one, since there are too many.

**Cost.** The sum over candidates is too much where they would all send in the same second, so some `go`s with candidates at a tight site are `undecided`. The census plays every candidate. An unknown appliance that is louder than every built-in program is still not covered, unless it is given as a candidate.
