# Many small caches outgrew the budget in the check of luck

**Found by:** a tester, who compared memory before and after [the luck of a few together](a-few-were-lucky-together.md) was checked. No release had it.

**How it showed.** 45,000 forwarders that lose 30% of their packets asked 15,000 caches, in a plan of two years with a limit of 0.1%. With a budget of 1 GiB the run stopped for memory, at 2.1 GB. It had been a `go` in 0.6 GB.

**Cause.** The spread kept a whole tally for each cache's clients, in each phase and thread. A tally has a page for each 1,024 minutes up to its last change, so one brief failure could take 27 KB.

**Fix.** A cache's doubts are listed, and tallied only once there are over 512. Whether a fortune touches a phase is decided without a tally. No result changes.

**Test.** `TestManySmallCachesTakeLittleRoomInALongPhase` and `TestACachesClientsCountAsOneHoweverManyAndHoweverSplit`.

**Cost.** The run fits again, in 37 core-seconds. It took 5 before that check, and most of the difference is the other draws themselves.
