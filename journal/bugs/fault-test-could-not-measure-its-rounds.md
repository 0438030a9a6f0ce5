# `TestEveryRound` failed now and then before it made any fault

Found by: the developer, in a full run of the tests.

**How it showed.** "No rehearsal had 2 rounds of several results each", in 2 of 12 runs, one each on an earlier and a later commit.

**Cause.** The test first counts each round's results in a rehearsal without faults, to aim its faults by them. It needs four in each round, and tried five rehearsals. In about two of three, the census ends within three results. The census of a shard with nothing to tell has 86 bytes, and the test takes only messages of over 110 for results, since a heartbeat has about 79. So it sees those only if they arrive together with another message. The first guess was that workers raced each other needlessly, but the coordinators' counters showed no race in 18 rehearsals.

**Fix.** Up to forty may have a short census. Any other miss still has five tries, as a second reader asked. What it demands of the rehearsal, its faults and its checks are unchanged.

**Test.** `TestEveryRound` itself.

**Cost.** A fraction of a second for each further rehearsal.
