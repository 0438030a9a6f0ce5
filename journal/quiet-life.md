# The cost of a whole resolver

## Problem

The census, the cast and the verdicts each took 9 to 19 µs for a resolver, and three random workloads spent 80 to 117 core-seconds on
calm time. Model 7 had also made some small plays 20 to 100 times as slow.

We profiled 23 random workloads at a twentieth and at three tenths of their size, with a limit of 2%, and the benchmark's cases. A build for
the purpose timed each turn by the kind of resolver, and counted why the rules had to play an event and why a runner was made whole.

Figures are core-seconds without a compiler's profile, on a machine with a load of 40 to 140. Two builds ran side by side, once each, so
differences under 5% mean little. Every report that both finished had the same hash.

## Roofline

Whole resolvers were a third of 1,625 core-seconds. The rest is the play's kernel and its leader.

| Part | Share of all | What bounds it |
|---|--:|---|
| Following edges, skipping, coasting | 14% | Three to five dependent reads for each edge or leg, in an automaton of 10 to 100 MB |
| Events that the rules play | 10% | 0.2 to 0.5 µs each. No line has a twentieth of that. |
| Starting, with its first look ahead | 6% | About ten parts of 0.1 to 0.5 µs |
| Drawing | 3% | A logarithm for each restart, and two for each outage |

A verdict of `halvard` costs 8 µs, of which a runner has 2. Drawing, records and hashing alone are 3. **So the ordinary life has no factor of
two left in this design, and none was found.** What could be removed were the cases that fell out of it.

The first census gives `needed`, which depends on how each resolver's tries are cut into series. That follows which events the rules play. So
nothing was changed in how a resolver with a `Wire` takes edges there, although a third of the rules' events in a census come of a change of keys.

## What each change gained

| Change | Input | Before | After |
|---|---|--:|--:|
| A runner goes on while the sites differ, if it trusts a lasting signer of each set (606f989b) | `random-7001` at 0.3: runners made whole as K2 is published | 533,000 | 11,000 |
| | The same, from then until 7.7 million events | 19 | 13 |
| A change of the root that a resolver only notes is a turn between lulls (f04aa232). An outage of TCP at any site had ended everybody's coasting. | `random-9002` and `-9007` at 0.3, without limits on the sites | 21.8, 24.8 | 19.2, 23.5 |
| Whether it would have learned a key is worked out once for a failure, not in each signing cycle (f04aa232) | `random-245`: that part of a round of verdicts after the play's end | 10.9 of 48 | 2.9 of 29 |
| Three at once (cedd96a2): whoever is not asked about before the first date starts there; closer looks coast from an opening; each set that several sites serve is judged once | Four random workloads | 1 | 0.96 to 1.00 |
| An actor that is dear to play again is saved even without room (09fae303) | The tests' `changing/35`, `75` and `355`, in seconds | Over 100, 58, over 100 | 15, 25, 11 |
| Three at once (1a4ff4c1): a cache's history has what it keeps, so it is not played twice; crossings share their conditions; an account forgets doubts that are over | 124,000 resolvers in four tiers, with 64 steps | 95 | 75 |
| | In that profile: expecting hazards; checking a crossing's conditions | 13.6, 11.0 | 2.9, 2.4 |
| Only the relics that are near are looked at | `fortnightly-zsk` at a tenth | 38 | 33 |

## Wrong guesses

- **The three workloads' calm time had one cause.** It had three. `random-245` spent it on a round of verdicts, `-7001` on counting the lines of
  97 days in which a weekly restart might have filled a site, and `-7104` on closer looks and on wrong clocks.
- **Drawing all courses to get one made the small plays slow.** That was a tenth. They had no room for checkpoints, so each turn began at the origin.
  What is left is the number of courses, which the plain scheduler pays too: it has 24 of `changing/162`'s 26 s.
- **The walk through the caches made hazards dear.** It is 1.2 s of those 95. The cost was playing each cache again for its keys.
- **A new compiler's profile would pay, after all the changes to the play.** Four small workloads took 0.98 to 1.00 of their time, with both builds
  on one core.
- **The random tests cover beginning again at the first date.** None of 300 of their inputs had a first date after the origin. The test of that
  now takes the benchmark's workloads.

## What is left

| Who | Cost | What it would take |
|---|---|---|
| A fast clock, while only its tolerance lets a set through | It fetches every few seconds, so under overload a few thousand such resolvers have half of all tries, at 0.2 to 0.45 µs. They were up to 40% of a play. | Classes by the time that is left, so that a runner could take them. They would have too few members to pay for their edges. |
| A slow clock that rejects each new set | 12 to 15 events in each signing cycle, where five would do. 1 ms for each resolver. | Proofs that outlast a change of set |
| A fetch that lost fragments delay | 115 µs for a verdict, against 11. They were a tenth of those rounds. | A lull with such a fetch under way, and a start that can land on one |
| A runner whose home is out, or that meets a change of the root's data | One in ten to one in four is made whole | |
| Replays with hastened timers | A seventh of `ample`, since each is a class of its own | |
| Clients of two caches in a deep tree | 0.6 µs for each of 300 legs, nearly all of it waiting for memory | A smaller index of each lull's crossings |
