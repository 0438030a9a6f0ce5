# One round of a play could outgrow any memory

The workload `all-rules` was run at a twentieth of its size, where its sites are short. After 20 s it held 46 GB for 100,000 resolvers. Its signer stops, the signatures run out, and resolvers that tolerate that fetch every few seconds. The pace had seen only calm, so one round covered twelve days of it.

A generator of incidents was then written for the occasion: signer's faults, frozen sites, outages, up to 64 sites, and 50,000 resolvers with odd settings. In 141 of its inputs it showed two more causes of the same kind.

| Cause | Mend | Peak before, after |
|---|---|---|
| The load explodes within a window | The leader ends the window where its tickets would pass 16 for each resolver, and a troupe stops giving turns once it has logged as many | Over 46 GB, 1.8 GB |
| An actor's reach doubled with each stumble, up to 16,384 entries | It is held to the furthest of any actor | 2.5 GB, 1.0 GB |
| A flood is spread anew in each regime, over every site, and those lines counted against no reach | They have a reach of their own | 4.6 GB, 2.9 GB |

Thirteen usual workloads cost the same as before, within 1%.

**Wrong guesses.** The second was first blamed on a flood's draws, and the mend for those changed nothing there. Holding the leader's blocks to 512 MiB halved the memory with 64 sites, but cost up to 30% more time, so only its share of the budget bounds them.

**What is left.** Clients of dnsmasq caches with very wrong clocks, and resolvers beside a frozen site, are played by whole steps: up to 25 core-seconds for 50,000.

**Test.** `TestNoRoundOutgrowsThePopulation` has the first cause and the third. The comparison with the plain scheduler now leaves the troupes no ration in one round of four.
