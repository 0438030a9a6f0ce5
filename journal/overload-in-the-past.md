# A site that has been overloaded since the origin

## Problem

The shared case `chance-floods-meet` has 29,400 resolvers and a plan of five hours. d9cac0c3 rehearses one seed in 7 s, and model 7 needs
over three minutes. The case has three seeds, and was to pass within a minute together with another.

## Cause

It is a rule, and no bug. One key has `published_since: -100d`, so the origin lies 100 days back. Since f7f41fa2 a capacity holds from
the origin, and the only site is near its own all the time. The budget runs out after nine days of that, but the baseline has not been
reached and so could still be a `go`. The budget is then doubled, again and again.

## Roofline

These are for one seed, from its first one to two weeks, on four threads of a crowded machine.

| Part | Work | Core-seconds |
|---|---|--:|
| Censuses | 5,400 resolvers lose half their replies, and each has 3,100 events in the 100 days | 18 |
| The play | 280 million contested tries, 50 million flips, 300,000 exchanges | About 400, in 210 s |
| Verdicts | The same lossy lives once more, and everybody's drops | Over 9 |

An exchange covers about 30 simulated seconds, so more cores do not help. A kernel without exchanges, at 100 ns a try on one thread, would
still take 28 s for each seed. **No exact play meets the minute.**

## Options

All of them change the model. None was built, and the target stays missed.

| Option | Why not |
|---|---|
| A budget that runs out before the start ends the play | It is safe, and one line. But a real `go` with nightly storms since an old observation would become `undecided`, and the case would still cost nine days for each seed. |
| A key that never signs counts as always published after 90 days, not a year | The case would be as quick as it was, and no verdict can turn on learning such a key. But the origin would then depend on later steps, and the same plan with a switch next week would stay slow. |
| The lottery begins a few days before the start | Overload can hide a key for a whole hold-down, so that is a false `go`. It also makes records depend on the start. |
| A lottery that begins late may rule out a `go`, and so end the play | The report would be `undecided`, with everybody `unknown`. |

The manual now says what makes such a plan slow. With the capacity dated a day before the start, the case took 72 core-seconds and was a `no-go`.
Nearly all of that is the lossy resolvers' 100 days, at 0.3 µs an event in each pass.

## The other case

`runs-evict-each-other` has 100 resolvers and 64 sites, and takes 200,000 exchanges. The resolvers' own turns were 2.8 of its 14 core-seconds.
The rest was what each exchange costs for each site, busy or not.
