# The retries of failing resolvers

This mechanism has been replaced: see [overload](overload.md).

## Problem

Moving the example's switch to 18 days after publication strands most resolvers. They retry every 30 to 60 seconds, and
whenever the answer needs TCP they overload every site, for about 150 days in all. That is some 10^11 attempts to put in
order. We knew because the run counted for 13 s, began to gather, and had not finished after a minute (258a050).
Moving a date is the product's main use, so this could not be left as a slow case.

## Options

| Option | Consequence |
|---|---|
| Keep each retry in the lottery | Hours at best, and a cut-off for each of 65 million seconds. |
| Have the profiles retry every 15 minutes | Fast, and understates the load 15 to 30 times. |
| Serve these retries last | Fast, and a flood could never hurt a healthy resolver: a false go. |
| Count them as a rate, which sheds the others' attempts when it is over capacity | The same run takes 188 core-seconds, against 55 for the example. |

## Choice

The last (2decbfc). Whether such a retry is served changes nothing for the resolver that sends it, so only its number
matters. Real retries are driven by clients and drift apart, so a rate is no worse a picture than a metronome. The plain
scheduler has the same rule, and the engine still equals it.

The rate is rounded to a quarter of a halving and applied one sample later. That makes it causal, and one resolver's fate
seldom moves it, so a guess at it holds after one or two more passes.

It also took the fastest series out of the bounds, which made them tighter for everyone.

## Finding the pressure

A pass under pressure is costly, because each attempt of a healthy resolver has its own draw. So the number of such passes matters.
Core-seconds in one process, single runs on a busy machine.

| Design | The example, switching 20 days after publication | `stranded` with UDP saturated for 440 days, at a tenth of its size |
|---|---|---|
| Survey everyone until the pressure repeats | 155 | 78 |
| Trust the first pressure found, and take a new sample under it (f68529c) | 116 | The same |
| First mend the guess with only the resolvers that fail anyway (06ea1c2) | Not finished; it adds a pass | 66 |

The second was kept. Where UDP is saturated for months, one pass is already too slow, and the third does not change that.

## What it costs

Background load below capacity takes nothing from single attempts. If each kind alone is at 80% of capacity, the lottery
would drop 37% and this model drops nothing. The manual states that among the assumptions.
