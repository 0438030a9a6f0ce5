# A dnsmasq cache handed on its own copy of the key set

**Found by:** the lab, as a false `fails` (`dnsmasq-76`). The developer found the false `validates` while fixing that. It was in d138f83.

**How it showed.** A client whose clock was ahead recovered up to a TTL later than the real one. And a real Unbound, BIND, PowerDNS or dnsmasq that restarted
during bad signatures failed behind a dnsmasq, on both Debian releases, where the model's validated. After a switch they failed 34 hours sooner than the model's.

**Cause.** dnsmasq keeps the key set for its own validation, but passes each client's query for it on. The model had it answer from its copy, like the other programs.

**Fix.** The clients of a cache with `relays_transport` that asks the root get the root's set of that moment, with its whole TTL. So do those of a second such cache below it.
Behind any other cache its copy ends with that cache's, so nothing changes there. With that, those clients agree with the real ones in every phase, and so does one behind two dnsmasqs.
Of the lab's 2,040 kept trials none became a missed failure, and `dnsmasq-76` no longer differs.

**Tests.** `TestADnsmasqCacheHandsOnANewSetAtOnce` and `TestADnsmasqCacheHidesNoBadSignatures`.

**What that fix got wrong.** A tester (the model's last fixes) found two things, neither of them released.

- Such a client's probes renewed its set before the plan's start, but not after it. So the start, or the day of a short fault, turned a `go` into a `no-go`.
  Now they renew it at all times, as they do from the root (`TestProbesThroughADnsmasqCacheRenewTheSet`).
- A root that was out still answered the query: a false `go`. Now the fetch fails with `root-outage`, unless another of the client's caches has a set
  (`TestADnsmasqCacheHidesNoOutageOfTheRoot`). This follows from the rule, and was not tried on real programs.

**Two more false `go`s, left open at first.**

- The queries that it passes on were not in the root's load, so `needed` was 12 where 3,000 asked in one second. The census and the play chose whom to count from a resolver's own behaviour and route.
  Now a client takes the route of its cache, with its own tries and floods. The census counts it there, the play drops its tries like anybody's, and an outage of TCP stops a reply that needs TCP
  (`TestNeededCountsTheQueriesThatADnsmasqCachePassesOn`, `TestThePlayHasTheQueriesThatADnsmasqCachePassesOn`, `TestADnsmasqCacheHidesNoOutageOfTCP`).
  Adding the most that each client could send would have made healthy sites short. The count was not held against real programs.
- The cache gave errors only once its own copy failed. The guess was that its stale anchor should reach its clients at once, and a known-issue test demanded that. The lab showed otherwise, on both Debian releases.
  With the new key published long before, the real clients failed in the very hour that the model's did. With a key that was published and signed with at once, a dnsmasq client
  failed from its restart until the cache's copy expired, even if the cache trusted that key. So the cache checks what it passes on by the keys in its copy, and now the model's does.
  `TestADnsmasqCacheRefusesASetWhoseSignerItsCopyLacks` replaces that test. On trixie the dnsmasq client then agreed in every phase.

**Only the first try heeded an outage.** A tester of those two fixes found that a fetch which began in an outage lost all its tries, even those after the outage's end.
That spread the rush, so 5,000 clients needed 119 where direct ones needed 2,707, and an outage of a second failed some. Now each try looks at the sites in its own second, through whichever cache's come back first, and the play sends them all.
Both then need 2,707, and their plays have the same number of events (`TestAnOutageGathersTheClientsOfADnsmasqToo`, `TestTriesThroughADnsmasqOutlastABriefOutage`).

**A false `no-go` from the refusal.** That tester also found that it was not among the errors on which a `forward_first` client falls back. Such clients failed for 39 hours, where d138f83's validated.
Now it cuts them off like any other error, so they ask the root (`TestAClientFallsBackWhenADnsmasqRefusesTheSet`).

**Load that nobody can place was left out.** An opaque cache passed nothing on, so withholding that it is a dnsmasq lowered `needed`. And a client of several dnsmasqs counted at the sites of one at a time.
Both now count as load in doubt, which changes no record, but is in `needed` and in the lottery with the most load.

- Behind an opaque cache that may be a dnsmasq, a client counts with its loudest flood and three queries a second, at each site that the cache could ask.
  One query a second, as for others in doubt, was tried first. In 400 random inputs it often gave less than the known dnsmasq did, and nothing for the tries that `loss` sends to TCP.
  Its fetches would not do, since their seconds and its floods depend on what the cache is. Candidates of which none passes queries on add nothing
  (`TestNeededCountsWhatAnOpaqueCacheMayPassOn`, `TestNeededLeavesOutWhatNoCandidateOfACacheWouldPassOn`).
- With several known ones, that bound would make healthy sites short. So its own fetches and floods are counted again by each other route
  (`TestNeededCountsAClientAtTheSitesOfEachDnsmasq`, `TestThePlayHasTheQueriesThatAnotherCacheMayPassOn`).

**A dnsmasq with several caches of its own passed nothing on.** 3,000 clients that restarted together needed 37 at a site of 100, an unplayed `go`, but 4,833 with one cache above theirs.
They now count as behind an opaque cache, if a chain of dnsmasqs leads from it to the root (`TestNeededCountsWhatADnsmasqWithSeveralCachesMayPassOn`, `TestADnsmasqWithSeveralCachesHidesNoShortage`).
That is a bound: they need 14,327 even without the restart, so a smaller site is `undecided`. Below other programs nothing changes.

**Its clients missed an outage of the root and bad signatures.** They got that cache's copy, which was a false `go`. Letting the cache pass queries on whenever one of its own does was rejected, since that would hide the older set of another.
So they keep the copy, and the cache also names the sites that a query may reach (`resolver/stray.go`). A client is `unknown` while the set at one of them is unsound, too large for it, refused on the way or signed by no key of its own.
So it is while they are all out for longer than its tries last, unless another cache has a copy. The doubt lasts until it would have asked again, and for a TTL after bad signatures below a cache that does not validate.
On Debian 12, a real PowerDNS and Unbound that restarted during bad signatures failed behind such a cache for three hours, and are now `unknown`. The outage was not tried on real programs.
The tests are `TestADnsmasqWithSeveralCachesHidesNoOutageOfTheRoot`, `TestClientsOfADnsmasqWithSeveralCachesAreInDoubtWhileTheRootWouldFailThem` and `TestDetoursAreAsInThePlainScheduler`.

**That doubt cost 100 times the processor time.** A tester of it found that, with 13 sites and no fault. Each client woke up to three times at each change of any site's keys, size or outages, and then read all of them again.
Now the sites are taken together. It wakes when a kind of signature first appears or has gone from all, at sizes that can keep the set from it, and at outages of them all.
For 1,000 clients over a year, that took 0.18 seconds where the tester had 17, and 0.26 for 61 with four outages at each site, in one run each (`TestMoreSitesDoNotWakeTheClientOfADnsmasqMoreOften`).
Comparing both builds on 100 random inputs showed that those wakings had partly hidden a gap. The doubt was weighed before a fetch changed the anchors, so it missed a slow site that still signed with the key just seen revoked.
It is now weighed after that too (`TestAClientOfADnsmasqIsInDoubtWhileASiteSignsWithAKeyThatItHasSeenRevoked`). Then only one record differed, by three seconds of failing.

**A key learned from the copy counted as sure.** The same tester had a real Knot meet a revocation five hours before its hold-down ended. It failed for good, while the model's learned the key from the copy: a false `validates` in the next phase.
Now a sighting counts as unverified while a detour may bring a set that no sure anchor signs, so that key stays unsure (`TestAKeyLearnedFromTheCopyOfADnsmasqIsUnsureIfTheRootHasMovedOn`).
With a later revocation, both still validate. Setting `mayMiss` was rejected, since that would also say that it may give its own clients no set.

**Limits.**

- That doubt does not ask whether the client fetches in that time, so a sure failure is only `undecided`, and so is a fault that its own copy outlasts. No stand-in plays those clients.
  A revocation or a roll of the zone-signing key still reaches them with the copy, so failing for good is only `unknown`, and a fault that was over before the start restarts no hold-down.
- The shares do not drop those clients' fetches, so their records lack that harm. A `go` under a shortage must stand in the play, which has it.
- In 11 of 890 random inputs, a figure of `needed` above 60 was still lower with the cache opaque. In ten it was for a site that the cache was kept from, where the known one's figure is only an allowance. In one it was 2,008 for 2,021.
  That shows no shortage: `needed` is a bound with half to spare, and two bounds need not be in order. Those inputs were not played again.
- The refusal holds for all that need a valid upstream. On trixie a real Knot failed 20 hours later than the model's, and a systemd-resolved did not fail of it. That errs towards `fails`.
  A `strict` cache follows from the rule, and was not tried.

**Cost.** Within model 4. No stand-in plays those clients' fetches. For 100,000 of them over six months, a rehearsal took 2.5 processor seconds instead of 0.4, in one run each.
The census now plays them too, and skips no event of one that has several caches. For 100,000 with restarts, that took 10 processor seconds instead of 4.3, in one run each on a busy machine.
A site needs at least 4.5 queries a second more for each validating client of an opaque cache that may be a dnsmasq, which can leave a phase `undecided` until the cache is identified.
