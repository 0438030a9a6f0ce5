# A change between two dates is bounded

**Problem.** Model 6 tried a change that restarts a resolver on every 15th day of its gap. That [missed a key which signs for six days](bugs/gap-was-sampled.md). It also multiplied through caches: two harmless changes over seven months gave their client over 255 courses, and made it `unknown`. To stay under that cap, deriving a row [predicted whether an undated program could fail](bugs/undated-program-was-predicted.md).

**Choice.** Promise one side only. A change is tried at the two ends of its gap, in every mix with the other settings. A risky change adds one course that is no better than any day. [The manual](../docs/reference/population-file.md#changes-between-two-dates) has the rule, and `population/risk.go` the reason.

That course has fixed anchors through the gap, and a mend turns RFC 5011 on at its end. A separate course that is born at the gap's end would need no such mend. It was not built: a cache that is not yet born teaches its clients nothing, and four courses for each of four caches are one more than the cap.

## Measured

A script holds 3,000 histories of eight settings, under two plans, against 12 exact days each: 24,000 verdicts for a seed. `TestNoDayOfChangeFailsAResolverThatValidatesInItsGap` does the like for all 25 settings, with observations and a client, under four plans.

| Rule | False `validates` | Needlessly `unknown` |
|---|---|---|
| First attempt, script, one seed | 2 | 129 |
| With every leap of a clock risky, and no bound for any BIND whose clock goes back; two seeds | 0 | 193 and 231 |
| With only the setbacks risky, and no bound only where BIND may make a state; the same seed as 231, and another | 0 | 81 and 165 |
| Chosen, script, ten fresh seeds | 0 | 115 to 184, or 0.6% on average |
| Chosen, the test, 3,000 histories with 114,000 verdicts | 0 | 1,309, or 1.1% |

## Wrong guesses

- *Without a state, a failure in the gap does no lasting harm.* A BIND that starts while its image verifies nothing stays stuck until its next start.
- *The settings that can change are worst together.* A cache that does not validate serves its clients, and one that does may not start on a read-only disk. So only the path's four settings move together.
- *The image's keys are always safe.* BIND drops even those if its clock is set back just after it made its state.
- *A restart can only harm.* With a helper that runs at each start, both ends of a gap can fetch the key, and a day between them not.
- *A repair in the added course is harmless.* It came before the gap, for a failure that the real resolver never had, and then hid the real one.
- *Installs can count as usual.* A state that is made just before an install ignores it. So does an older one, from which a resolver goes on if its disk is read-only or its clock is set back. One history in 6,000 showed the last of these.
- *Every mix is affordable.* A host that was replaced whole passed 255 courses, and was `unknown` for good. Its earliest setups are now dropped first, and only their time is in doubt.
- *Letting a look at both ends excuse a new program* keeps more healthy rows, but a back-out in the gap breaks it. So a BIND whose image lacks K2 is `unknown` in the gap in which it replaced an Unbound, wherever K2 signs.

## The hour of a change

With exact changes at noon, the test showed a false `validates` in 2 of 2,500 histories. It was then changed to use midnight, as the ends of a gap do, and showed 1 in 8,000. That narrowed the generator, and hid a fault of the product. It now draws any second, and [the fault is fixed](bugs/gap-ends-shared-one-hour.md).

## Not bounded

A client's courses are the product of its caches'. Ending each mix once the keys are settled would not help, since all mixes hold together during the gap. So past 255 the client is `unknown` throughout, which the manual states.
