# Trying to break the doubt of timers, and the lottery's start

What broke is in [one bug](bugs/untimed-doubt-fell-short.md) and [another](bugs/plain-cache-replays-were-blind.md). The rest held.

**Timers.** Random plans had one large resolver or cache, in up to three tiers, with dated, cyclic or late starts. They drew each kind of signer's fault, outages, frozen sites, back-outs, withdrawals, hasty ZSK rolls, brief revocations of a stolen key, raised TTLs, `forward_first` and excepted causes. Each was decided by models 6 and 7. Overload, mends and candidates were left to the existing property tests.

One phase in the first 2,500 inputs still turned into a `go`, in a run that is a `no-go`. A static Knot is in doubt only while all its sites are bad, which left a failure an hour within `for`. That was reasoned, not traced. After the fixes, none of 1,925 fresh inputs turned into a `go`, and 54 ceased to be one.

**Connections.** 150 random sets of bursts met one to three sites with four idle times, changes of capacity and opaque resolvers, also before the start. All equal the plain scheduler, and a checkpoint changes no share. `Shortfalls` never opened more connections than a site has, in 2,000 random pasts. One run with three sites had the same digests on a cluster.

**A client that has fallen back** keeps its cache's doubt only while the cache is running, as meant. That was read, and run only by the property tests.

**The plain scheduler.** From case 880000 on, `TestEqualsPlainScheduler` found no record that differs in 120 cases. But seven differ in a figure of load, such as `Offered` by up to 1%. Model 6 does so in 13 of its 120. That is [fixed](bugs/play-all-estimated-the-load.md).
