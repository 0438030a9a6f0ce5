# Counting who trusts a stolen key

## The problem

After a theft, 1,000 resolvers with both keys as fixed anchors validated throughout. The run was a `go`, and `owners` listed nobody, although the thief could forge answers for all of them for good.

## When the limit applies

None of these was timed: they differ in meaning, not in cost.

| Option | Outcome |
|---|---|
| Make exposure a cause of failure | Every resolver would fail from the theft to the revocation, so `peak` would refuse every plan, the best one too. |
| At each phase's end after the revocation's grace | A checkpoint, which changes nothing, would turn a decision. |
| At a deadline after the theft | Records have anchors only at the ends of phases. A deadline within one leaves every healthy resolver unknown, or needs one more stop in the fast path. |
| At the plan's end, with a count for every phase | Chosen. It is exact, and the end is a deadline that every plan has. |

The limit is a fourth rule of `report.Limit`, so seeds, lotteries, sweeps and the gate treat it like the others. It takes the place of the tightest rule only where it is broken. Otherwise `users_exposed: 0%` would give every `go` a margin of nothing.

## Who may be exposed

A record's `trusts` is a lower bound, and so the wrong one here. The worst luck for validation is the best for exposure: a resolver is shown a revocation as soon as one of its servers has it. Taking `trusts` as it is would pass a plan whose second site is frozen for the whole revocation, and any opaque appliance.

Calling every `unknown` resolver possibly exposed errs both ways. Candidates that all validate may differ in their anchors, and a client of an opaque cache may have only the new key, fixed. So each account also keeps an upper bound (`resolver/exposure.go`). It goes straight into the tally, so blocks and digests are as they were. A plan without a theft skips it.
