# What a moved date costs

## Problem

Operators move a date and ask again. The phases before it keep their reports, but every resolver must still reach its
state at the first changed phase. Moving the example's `revoke` reused three of seven phases, and took nearly the whole wait.

## Options

Both were built, and gave the same digests. Core-seconds for the example in one process, three runs each in turn, on a busy machine.

| Option | First rehearsal | After moving `revoke` | Kept in between |
|---|---|---|---|
| Replay each resolver through the unchanged phases, with no meters, tallies or blocks | 27.0, 32.7, 26.4 | 24.6, 28.9, 24.1 | Nothing |
| Save every resolver before each step, and start there (d8a1fa7) | 51.2, 45.2, 49.6 | 25.9, 19.1, 22.3 | 2.6 GB |
| The same before one step only, which happens to be the right one | 31.7, 33.7, 29.9 | 23.8, 22.3, 21.1 | 440 MB |

## Choice

Replay. Checkpoints cost the first rehearsal about 20 and give each amendment about 3, and they would not fit in the 2 GiB
of a small machine. Even knowing the step beforehand, they only break even on the first amendment.

The saved form was not tuned: 200 bytes for each behaviour, with its index. At half that size it would still lose,
because the most that it can save is the replay, which a profile puts at 6.4 of 30.8.

## Wrong guesses

- We took the unchanged phases, 470 of 731 days, for most of the work. Quiet days are skipped, so they are a fifth.
  The storm and most failures come after `revoke`, and every resolver must be drawn again either way.
- The trial kept its checkpoints in one process. On a cluster they would also have had to follow their shards from worker to worker.
