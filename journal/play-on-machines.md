# The exact play on separate machines

## The first question

With 128 workers as processes on one machine, `halvard` takes 84 exchanges, and 316 MB of answers reach the leader. With 32, `echoing-storm` takes 488 exchanges and 460 MB, and `starved-spill` 439 and 682 MB. The digests do not depend on the number of workers. But those processes share a few cores and a loopback, so they cannot say what the wait is made of.

**Is a play on 128 machines held up by those bytes, by round trips, by the leader's own work, or by the slowest worker of each exchange? And is that always the same worker?** Each answer calls for another design. The targets are set for 128 workers, and the slowest of 128 cannot be told from fewer.

## The second question

It was all four. The bytes have since been cut to a fifth. On one machine, far wider windows cut the exchanges to under a half, but cost the troupes up to twice the work.

**Where an exchange costs 10 ms and waits for the slowest of 128, which window is quickest? And does a relay's sum pay for its extra hop?** The same machines show whether `twenty-million` fits 32 workers of 4 GiB, which is more memory than one machine here has to spare.

## The third question

Wider windows lost, and a few workers turned out to be slow for minutes on end.

**With those left out, what are the waits on 128 workers, also after losing a tenth of them and the leader?** The relay's sum is tried once more, against passing answers on, since its sort ran on one thread. `twenty-million` on 32 workers is still to be run.
