# Watching the real root

**Problem.** `step --performed` was believed. Nothing compared the servers with the plan, or noticed a resolver that a step had stranded.

## What counts as a departure

The exact dates of the plan's signatures would fail every real signer. The public root's responses of 2017 have slots of 9 to 11 days. So a set departs only if it has less life left than the plan ever leaves. All 27 slots of three of those responses pass against the plan imported from them.

BIND 9.18 packs the same set in 2 bytes more than NSD and Knot DNS, so sizes have a slack too.

The first zone for the real servers had no NSEC records. NSD and Knot served its signatures, and BIND served none. `watch` named that site, which is the kind of fault that it is for.

## What counts as a jump

A real Unbound 1.17 with only the old key, asked once a second, sent five key queries at once and five more after 61 seconds.

| Rule | Outcome |
|---|---|
| Ten queries, at ten times the source's usual rate | It missed that Unbound's first failure, and needs its second. |
| Four are enough if its signal has no signer | It is named at its first failure. |

Four for everybody was not tried, since a few restarts in a day reach that. A stranded PowerDNS asks once an hour, so there is a window of a day beside that of an hour.

The usual rate is that of the source's quietest phase, and not of the last. Otherwise one that the switch stranded would look normal after the revocation.

A watch that asks every 30 seconds is itself such a source. Leaving out its own address would fail behind NAT and with two watchers, so its queries carry an EDNS option.

## A folder of captures

One option was to add each new packet to running sums. A file that is renamed or compressed would then count twice, and a step that is saved late would fall into the wrong phase. Instead each file has its own counts, and a round sums up the files that are there. So `--once` and a watch of a week agree. The price is that a growing file is read again. A day of 20 million packets took 19 processor seconds and 460 MB, with the look-up of its jumps in a run of 2 million rows.

## The gate

A departure could have been saved as a lag of the signals, but those stand by key and day. A look stands by site, so that good news from one site lifts nothing at another.
