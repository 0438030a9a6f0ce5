# Each course of a resolver drew all the others again

**Found by** CI, whose 400 plays had not ended after 15 minutes.

**How it showed.** Once changes between two dates were bounded, the random play `changing/27` took over a minute, where it had taken 1.2 seconds. All such cases were lotteries with the most load, in which every course is an actor.

**Cause.** A troupe drew the whole resolver to get one actor's behaviour. That is quadratic in the courses, and bounding a gap had made each dearer to draw. The first guess was that the new worst course floods the root, but the stacks were all in the drawing.

**Fix.** A troupe keeps the resolver that it drew last, and its checkpoints share it. The case takes 2.8 processor seconds, of which the plain scheduler has 1.1.

**Tests.** `TestAResolverIsDrawnOnceForAllItsCourses`, and `TestACheckpointKeepsItsOwnCourse`, which fails if a drawing is reused under a checkpoint.
