# Trying to break the bound on changes between two dates

Random histories of all 25 settings, each with a client, were held against eight exact times of change. A verdict counted as false if it validated while some time failed for two hours or more.

## What broke

- [The hour of timers](bugs/gap-ends-shared-one-hour.md), under a back-out, brief outages, a brief switch and a tight hold-down. After the fix, 2,500 fresh histories under eight plans showed nothing.
- [Exposure to a stolen key](bugs/gap-hid-a-stolen-key.md). After the second fix, 4,000 fresh histories under two plans showed nothing.
- [A forwarder in an earlier copy](bugs/later-copy-cleared-a-forwarder.md), also through `import state` and `amend --update` in both orders.

## What held

Each plan had 3,700 histories, which include pauses in validation.

- A new key in an algorithm that some programs lack.
- A large key with ZSK rolls, so that the set grows and shrinks.
- Signatures that last seven days.
- A frozen root, and a four-day outage at the end of the hold-down.
- Three keys in a row.
- Promises within a gap. Two histories differed, both with a promise to turn validation off. There the gap's later date outranks the promise, as it should.

## Tried only lightly

A course's load. Two risky changes of 100 Knots, at five capacities, each had the decision of one exact day. The confirmation of a `go` counts all courses at once. The course that stands for a failed start floods as one without replies, which for Knot can be less than one that rejects them. No run turned on that.

## The script's ten fresh seeds

None had a false `validates`. Of 24,000 verdicts, 134 to 219 were needlessly `unknown`, or 0.7% on average. The test's own plans are harsher: from 0.9% for the plain one to 1.9% for the tight hold-down.
