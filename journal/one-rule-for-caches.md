# What a cache might return, and what a failure or a doubt is charged to

## Problem

Each way in which a cache may hand on another set than its simulated copy had a doubt of its own: a leaked first reply,
Knot's unchecked copy, an overdue copy, a repeated reply, and a dnsmasq's detour. Each had its own fields, and its own
test of the client. None of them saw a second cache's set that lacks the next ZSK. So 8 of 9 real forwarders failed
where all were said to validate, and the order of `upstream` decided which.

## Options

| Option | Outcome |
|---|---|
| A sixth doubt | Mends one case. Each new kind of harm would need a test in each of the six. |
| Simulate a client once for each choice of cache | The choices multiply along a chain and with each fetch. Not built. |
| A cache lists what it might return, and one function weighs each entry for the client | Chosen. A source of stray copies and a kind of harm no longer know of each other. |

It is not shorter: the commit has 1,345 lines added and 1,002 deleted, with its tests. A list has eight places, so that
states can still be compared. One that overflows offers SERVFAIL, which is at least as bad as what it leaves out.

The rule alone still lets the order decide whose timer a client inherits, and so its seconds of failure. A list is
therefore bound in a fixed order. The test can then demand equal records, which is stricter than equal verdicts.

## What failed

Strays have a timer of their own. The fast path asked whether a fetch goes on before it looked at that timer, so a cache
with a fetch under way never reached the event. Random case 503 hung.

## Causes and doubts

A failure keeps the set of causes that would fail the resolver by themselves, and those that might. Limits can then
except one without hiding another.

Doubt in any part of a phase makes the phase `unknown`. That costs some verdicts of `validates` which earlier releases
gave. A source that first signals the new key six weeks after the switch may have been repaired on the day before, and
nothing in the signal tells the two apart. Forgiving the time before a first observation was considered, and rejected:
withholding an earlier observation would then improve the verdict.
