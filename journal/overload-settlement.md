# Settling the overloaded seconds

## Problem

Where a site is overloaded, who is dropped in one second decides who comes back in a later one. Those seconds must be
taken in order. They come in two shapes: a storm is huge and lasts a minute; a starved site is small and lasts for months.

## Options

Both were built. Times are wall-clock, in one process on a busy 32-core machine, single runs.

| Case | Gathered in one place (07c0383) | In step on all workers (258a050) |
|---|---|---|
| The example's storm: 500,000 restarts in 5 s | 4.0 s; 5.5 s on a worker with 4 threads | 0.8 s, in 139 rounds |
| `examples/storm`: four waves and an echo | 5.8 s | 0.9 s, in 153 rounds |
| 20,000 resolvers on a site of 2 queries and 1 connection a second | 17 s | Not run: it has 1.1 million overloaded seconds, and 4,000 rounds took 3.3 s |

Rerunning everyone until the cut-offs stop changing was not built: one pass costs more than all of a storm's rounds.

## Choice

Both, by lane. A lane with up to 1,000 wrong seconds is settled in step, and one with more is gathered. A step is still a
pure function of its task: a worker that lacks the waiting resolvers brings them to that second again.

A gathering is cut into stretches of time that are settled side by side, each from the state that the old guess leads to.
That is right if overload leaves no lasting mark. The test that follows finds out, and the next gathering cuts only at lulls.

## Failures and wrong guesses

- Stepping twice ran into its limit of 4,000 rounds by chasing resolvers that could not overload anything: first those
  without TCP, counted against TCP's capacity; then those shed by background load.
- Watching UDP during a TCP storm doubled the rounds and found nothing. Decoding a step's result with gob cost a
  coordinator 10 ms a round for 100 workers, and a plain encoding 0.3 ms (082141c).
- Stretches side by side do not help a site whose resolvers have nowhere else to go. A fetch that fails moves a timer,
  which changes who meets whom for weeks. A tenth of the wrong seconds remained, and took a second, serial gathering of 12 s
  (14f69bc). That case costs more than it did with one gathering.
- They did not help at first even where other sites take in the dropped, because a sighting two seconds late moved a
  hold-down. Timing it from the first try (8d070c5) cut the second gathering from 6.2 s to 0.3 s.
- An echoing storm's later waves lay outside the hour that was watched, and each took a settlement of its own: the run was
  stopped after 40 s. Watching the time between echoes gave 20 s, in 2,400 rounds.
- That was one seed. On two others a wave was still missed, and its repair fell to a gathering that had not ended after
  a minute. Asking for a forecast before every long jump, and stepping through more, gave 12 to 20 s on those three.
