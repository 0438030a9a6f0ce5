# A look drew the hour of the probes anew

**Found by:** a round trip of a real Knot 5.6 (seed 6020). **It is not fixed.**

**How it showed.** The Knot was copied 8 hours after the publication, without the new key, and switched off 5 hours later for 29 days. It probed daily at the hour of its birth, which was not in those 5 hours. So it saw the key too late, and failed after the switch. Its row has that birth, and validated. Of 100 such rows 17 validate, and without the look all fail.

**Cause.** A resolver that is yet to be seen with no new key runs no probes until then (`awaitEvidence` in `resolver/evidence.go`). At the look, `adoptEvidence` finds none running, and `resumeProbes` draws the next from a whole interval. That discards the hour which a birth or a restart had fixed. Nothing in it is special to Knot or to an import. With limits, the phases from the switch on were `undecided`, and no `go`.

**What a fix needs.** The probes' timer must run before a look, even while they may teach nothing, so that the look keeps it. Where the look contradicts that timer, a hold-down that depends on the hour must be in doubt. Either changes verdicts, and so needs a new model.

**Test.** `TestALookKeepsTheHourOfTheProbes`, whose last case is expected to fail.

## A like case that is no bug

In seed 30112 of the random test of hindsight, a life of the profile `rfc5011` fails, and validates once it has a look. The switch comes 31.2 days after the publication. The same code draws its hour anew, but nothing had fixed that: it has no birth, and first restarts after it has seen the key. So the "true" life is only another draw.

It fails if it first sees the key in the last 54 minutes of the day after the publication, which is 3.7% of that day. Of 5,000 such rows, 170 fail without the look and 193 with it, and 186 are expected. A program without jitter [has the verdict of its drawn hour](probe-between-switch-and-hold-down.md). The plan breaks `ksk-pre-publication`, so with limits it is `undecided`.
