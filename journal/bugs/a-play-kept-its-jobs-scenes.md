# A play kept the scenes of earlier rounds

**Found by** a heap profile of the one play in 204 that stopped on workers with the manual's memory.

**How it showed.** A lottery that overloads 24 sites for 95 days had a live heap of up to 190 MB on a budget of 145.

**Cause.** A job keeps its last five scenes, each with decoded shares and the histories of shared caches. A worker frees them by forgetting the job, but a conductor or a troupe holds on to it.

**Fix.** A worker that is short of memory empties the job's scenes, whoever holds it. That play then peaks at 142 MB, and still needs a larger budget. The manual lacked a figure for shares, and now has one.

**Test.** `TestAWorkerDropsTheCachesOfEarlierShardsAndGoesOn`.

**Cost.** The next round decodes its shares again.
