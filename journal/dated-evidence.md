# What evidence says about the time before it was taken

## Problem

A state file or a key-tag signal shows a resolver's anchors on one day. Model 1 loaded them at the plan's start. A
source that signalled only the new key in February 2019 then failed from 2017, and a hold-down that had begun late was
dropped and begun again on time, which gave a false `go`.

From the date on, the answer is plain: go on from what was seen. The question is what to say of earlier phases.

## Options

| Option | Consequence |
|---|---|
| Simulate from the plan's usual anchors, and swap the evidence in at its date | Earlier phases validate on a guess that the evidence may contradict. Not built. |
| Make every earlier phase `unknown` | Safe, but an inventory taken during a rollover turns all its past phases `undecided`, even those in which the old key signed and everybody still holds it. Not built. |
| Simulate a best and a worst history as two candidates | Doubles the cost of each imported row, and each has to be made up to end in the observed state. Not built. |
| Hold only the keys that it must always have had, and mark the time in which it needs any other | One simulation. Doubt is the same state that an opaque cache causes, so reports and decisions needed nothing new. |

## Choice

The fourth (`resolver/evidence.go`). A resolver that is seen with nothing but the initial signers is stuck, and fails
before its date too.

At first the phase that holds the observation was not left in doubt, so that a signal could show that its own phase
validates. That gave a false `go`: a fleet that failed at the switch, was mended by hand and was imported a month later
validated throughout the switch. Now that time is always in doubt for the decision. Only the verdict is still given from the
observation on, and only to a resolver that asks the root: a forwarder's doubt may be its cache's.

Adopting the evidence by a restart would have been less code. But a day of signals gives all its rows one date, so they
would all have fetched in one second, in a storm that never happened. Each keeps its cache, and draws its next probe.

## Evidence that confirms the forecast

That choice made a resolver worse off for being looked at. One that follows RFC 5011 validated at the switch, and was in doubt there
once its state file showed the new key. So sending the file closed the gate, and withholding it did not.

The first idea was to test whether the observed keys are those that a sound resolver holds on that date, and if so to simulate it as
if unobserved. That makes a phase depend on later steps, which are no part of its key, so it was not built. Instead, a resolver that
is said to follow RFC 5011 learns before its observation, but only the keys that it is then seen with. Where that leaves it without
the signing key, it is in doubt as before. The price is that a host which is said to be automatic, and was in truth mended by hand,
validates before the observation, just as it would with no evidence at all.

## A second look at fixed anchors

A row held one observation, so each update replaced the last. Walking through a rollover from the manual showed two ill effects.
A resolver that was seen with the new key in April, and again in June, fell into doubt at the switch in May. And one that was seen
without the key during an outage lost that outage from the record once it was seen mended.

Keeping the older date when the anchors are the same would have been a few lines. But it helps only with the first case, and the newer
date is what outranks a promise. So a row now keeps its earlier observations in `seen_before`, and the resolver goes from one to the next.
Of a series that is the same only the first and last are kept, so that monthly updates do not make a row grow. Anchors that follow
RFC 5011 need no such list, since the state machine already says how they got from one observation to the next.

## The finest rules at model 5

The manual has these in short.

A program that has a stored state ignores its image, so `learned` alone says what it trusts. If that lists no accepted key, `anchors` does.
Fixed anchors are those that both fields have. A date on the image alone does not store a key that was shipped before its publication: BIND, and an Unbound with digests, must still learn it.

An observation shows what a resolver trusted on one date, `observed_at`. From that date on, the resolver is simulated with those anchors. Being looked at moves no timer. But a hold-down that began after its last start shows that its probes are not put off, and had not stalled since that start, unless its owner or a helper may have restarted it. A new key also shows that they have not stalled. But the observation does not show when it got them. If it is seen with a key that signed at the plan's start, it must have had that key all along, unless an install took the key away, and another, its owner, a helper or RFC 5011 can have brought it back. A helper does so at a start, if the observation shows every key that it would install. If its state lacks such a key, it may have seen that revoked, so it has it for as long as it would unobserved. While any other key signs, this table applies:

Unbound trusts a pending key only once it has seen it twice. An observed one counts as seen twice if its second probe was sure to verify a set by then, and as seen once if no probe could. Otherwise, as for any client of a cache, Unbound is `unknown` under that key until a probe verifies with another. So it is if the key is still pending although a probe was due after its hold-down. Its probes are taken to go on, and a switch before the plan's start is taken to have waited for the hold-down.
