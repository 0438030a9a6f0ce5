# A site's connections were only a rate

**Found by:** a reading of the admitted limits, and a case for each, and a test of `needed` on the real program.

**How it showed.** 68 of 100 resolvers failed at an idle site with 150 connections. Another site was said to need 68 queries a second, and dropped 200,000 queries at that.

**Cause.** The lottery turns connections into a rate, and weighs each query by its stay. The census added up those weights.

**Fix.** A second census counts whole queries. It gives `needed`, and no play begins before it shows a site to be full. Keeping the open connections in the play itself was not attempted, since the play works out each page of seconds apart from the others. So a small burst is still overstated after an earlier overload, or in a sampled population.

**Test.** `TestABurstIsAnsweredJustIfItFitsTheFreeConnections` and `TestWhatASiteNeedsDoesNotDependOnItsConnections`.

**Cost.** A second census for plans with `tcp_connections`.

At first the plain scheduler took the second of the first lottery on trust. It still takes it from the engine, which may begin early for unknown load or a thinned census. But `reference.IsStrainedBefore` now counts the connections itself, and fails the comparison if that second is too late.

After the first overload, a burst that would fit still meets the rate. That stays a known issue. Counting connections in the play would make each share depend on earlier seconds, which the play finds out of order. Later spans without a lottery could be checked only after the play, when earlier phases are already sealed. Neither was built.
