# A look drew the hour of the probes anew

**Found by:** a round trip of a real Knot 5.6 (seed 6020).

**How it showed.** The Knot was copied 8 hours after the publication, without the new key, and switched off 5 hours later for 29 days. It probed daily at the hour of its birth, which was not in those 5 hours. So it saw the key too late, and failed after the switch. Its row has that birth, and validated. Of 100 such rows 17 validate, and without the look all fail.

**Cause.** A resolver that is yet to be seen with no new key ran no probes until then (`awaitEvidence` in `resolver/evidence.go`). At the look, `adoptEvidence` found none running, and `resumeProbes` drew the next from a whole interval. That discarded the hour which a birth or a restart had fixed. Nothing in it is special to Knot or to an import. With limits, the phases from the switch on were `undecided`, and no `go`.

**Fix.** Whoever tracks keys now probes before every look, so the look keeps the timer. The flag that said otherwise is gone. If a probe has brought a key that the look then lacks, the timer is refuted: the next sighting of that key is unsure, and the hold-down is sure only from the one after.

**Wrong guess.** That flag also stood for "it is seen with a new key". Without it, a resolver that is seen with only a foreign key was taken to have had the old signer, and validated before its look. `TestMovingTheStartChangesNoRecord` showed that. Reading its other uses found two more: the probes must not see the revocation of a key that the look still shows, and an install must not store one that it lacks.

**Rejected.** Counting the resolver as untimed from the look on. That doubts a timer which the look agrees with.

**Tests.** `TestALookKeepsTheHourOfTheProbes`, and the seeded `TestNoTrueLookClearsAFailureThatTheHourDecides`.

**Cost.** Observed resolvers have other timers, and so other draws. In 600 random cases of brief plans with many looks, this and [the next fix](caches-jitter-saved-a-late-hold-down.md) changed 0.65% of 173,576 verdicts, in both directions. Those that were traced had moved with a timer.

## A like case that is no bug

In seed 30112 of the random test of hindsight, a life of the profile `rfc5011` fails, and validates once it has a look. The switch comes 31.2 days after the publication. The same code drew its hour anew, but nothing had fixed that: it has no birth, and first restarts after it has seen the key. So the "true" life is only another draw.

It fails if it first sees the key in the last 54 minutes of the day after the publication, which is 3.7% of that day. Of 5,000 such rows, 170 fail without the look and 193 with it, and 186 are expected. A program without jitter [has the verdict of its drawn hour](probe-between-switch-and-hold-down.md). The plan breaks `ksk-pre-publication`, so with limits it is `undecided`.

**A later fix.** A tester found that a look with a pending key still drew the hour: over half of 100 rows validated, and none without the look. Its `pending_since` dates a probe, so the next one now comes a whole number of intervals after that. It is drawn only for a program with jitter, or a date without an hour. The test is `TestAPendingKeyGivesTheHourOfTheProbes`.
