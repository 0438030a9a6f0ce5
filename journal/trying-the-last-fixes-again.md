# Trying the last fixes again

Somebody who had written none of them tried six fixes of wrong answers on the real program, with new generators. Each compares runs that must agree, so none needs an oracle.

| Fix | Inputs | What must hold | Result |
|---|---|---|---|
| [Copies of one date](bugs/copy-of-one-date-cleared-a-doubt.md) | 4,400 Unbound hosts with three real imports each, of seven configurations, with a state, bare keys or neither | The order of updates changes nothing. | Held |
| | 489 of them healthy | They validate in every order. | Held |
| | The same, with one copy registered | The gate does not open by the order. | [Broke, and is fixed](bugs/a-copy-cleared-a-doubt-in-two-more-ways.md) |
| | 2,200 pairs, of which one has a state withheld | That one does no better. | 54 did. [One cause is fixed](bugs/a-copy-cleared-a-doubt-in-two-more-ways.md), and one is left. |
| [The home site](bugs/the-home-site-decided.md) | 360 plans with a frozen, slow or retired site, each with two homes and 31 phases | Nobody validates with one home and fails with the other. | 6 differed. [3 are fixed](bugs/a-lenient-caches-home-decided.md). |
| Its second part | 150 more, with narrow paths and wrong clocks | The same | 5 differed. [2 are fixed](bugs/a-lenient-caches-home-decided.md). |
| | About a sixth of both with sound sites | Every validator validates. | Held |
| [A cache's bad data](bugs/a-caches-memory-of-bad-data-was-forgotten.md) | Those of these plans with a retired site and a signer's fault, about ten | The same as for the home | Held, but few phases begin within that hour. |
| [Witnesses](bugs/witnesses-were-heard-only-after-a-takeover.md) | 150 inputs with six seeds: five kinds of change, behind one cache or two | None has both a `go` and a `no-go`. The 32 that are ready in time are always a `go`. | Held |
| [Captured caches](bugs/larger-replies-made-a-cache-opaque.md) | 200 inputs, each also with fragments that arrive, are lost, or both | Nobody validates who does not in all three. Earlier phases keep their verdicts. | Held while large replies are sent. In 8, lost fragments gave a needless doubt before any are. |
| [The worst step](bugs/worst-step-recovered-unplayed.md) | 60 plans | It has failures and the worst decision, and users fail in it if they do in any such. | Held, but only one play ended early. 16 heavier plans were stopped after 150 s. |

## What is left

- **A host's first good copy matters for its past.** If a host is first known by an opaque copy, a later answer settles its past too. If a good copy with its state came first or on that date, the past stays in doubt. So withholding that state, or that whole copy, turns `unknown` into `validates` before the later copy. That is 24 of 1,200 pairs after the fix. Curing it means that no later answer settles the past, which would leave every host in doubt whose first import lacked a file.
- **An update still outranks a registered copy of its date** in the verdicts. The gate now asks for a reason.
- **The home still moves the hour of a fetch,** and with it a failure's start or end by up to a TTL, across a checkpoint. That is the other 6 of the 510 plans.
- **Not tried:** [a forwarder that lacked a key](bugs/a-forwarder-lacked-a-key-anyway.md) in a play that was cut short.

## Wrong guesses

30 healthy hosts seemed to be `unknown`. The generator had dated their state files months before the copy, so the importer was right that they may be stuck. Caches with `validation: off` were at first counted as healthy inputs that fail.
