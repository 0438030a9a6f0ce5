# Trying the fixes of sites and luck

Each was tried by somebody who had not written it, on the real program unless a test is named.

| Fix | Tried with | Result |
|---|---|---|
| [Lucky sightings](bugs/go-rested-on-a-lucky-sighting.md) | 11,400 random lives, 20 draws each | Broke for [other lives](bugs/a-quiet-life-was-a-short-list.md), and for [small clients](bugs/small-clients-shared-their-caches-luck.md) |
| [Sightings before a break](bugs/sighting-before-a-break-passed-for-sure.md) | 12,000 gaps against exact hours | [Broke](bugs/a-large-set-was-no-break.md) for 23 |
| [Forgotten layouts](bugs/a-layout-forgot-the-one-before.md) | 216 plans in two spellings | [Broke](bugs/a-copy-outlasted-its-layout.md) in two ways. Changes that change nothing moved no verdict. |
| Past probes by the sites of their time | Outages and freezes of a site that is then retired | Held, and now has a test |
| [Forwarders](bugs/a-forwarder-that-fell-back-failed-anyway.md) | Plays that were cut short, in a test | 300 reshaped inputs held. [Recovering caches broke it](bugs/a-forwarder-outlasted-its-caches-recovery.md). |
| [Written inputs](bugs/written-inputs-changed-the-record.md) | 85 runs with updates of four sources, a third carried over from 2c2f673d | Held, also with the rows shuffled, another separator and a new row |
| [`--play-all`](bugs/play-all-gave-the-load-without-drops.md) | 1,500 resolvers that retry for two months | The same figures and memory as before |
| [A helper's file](bugs/later-lost-state-kept-a-helpers-key.md) | Six hosts of four programs | Each was marked or opaque |

## What it costs

The examples that were a `go`, and two million resolvers under a limit of 2%, still are, in about the same time. A small `go` with many large caches is dearer: with 60 that each have outages and exceed the margin, 0.2 core-seconds have become 5.3.

If the only site is out for good and another replaces it, clients of plain caches can be `unknown` from the switch on. The first layout takes that outage to last.

## Stored data

`test/stored` already opened a data folder of 2c2f673d, and so its inventories. The ledger's random logs ended at format 5. There are now 200 more of format 6, whose sums a checkout of 2c2f673d wrote. Today's ledger gives the same.
