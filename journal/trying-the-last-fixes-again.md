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

- **A host's first good copy matters for its past.** If a host is first known by an opaque copy, a later answer settles its past too. If a good copy with its state came first or on that date, the past stays in doubt. So withholding that state, or that whole copy, turns `unknown` into `validates` before the later copy. That is 24 of 1,200 pairs after the fix. It is [a wrong answer, and still open](bugs/later-copy-cleared-an-unread-first-one.md).
- **An update still outranks a registered copy of its date** in the verdicts. The gate now asks for a reason.
- **The home still moves the hour of a fetch,** and with it a failure's start or end by up to a TTL, across a checkpoint. That is the other 6 of the 510 plans.
- **Not tried:** [a forwarder that lacked a key](bugs/a-forwarder-lacked-a-key-anyway.md) in a play that was cut short.

## Wrong guesses

30 healthy hosts seemed to be `unknown`. The generator had dated their state files months before the copy, so the importer was right that they may be stuck. Caches with `validation: off` were at first counted as healthy inputs that fail.

## A third try

Somebody else then tried the fix for registered copies, and the ids that count as others, on the real program.

| Tried | Result |
|---|---|
| All 529 pairs of 23 imports of one date, the first registered. In 132, the host did better than after two updates. | 11 of those were routine, and [are no longer](bugs/stateless-copy-displaced-a-registered-one.md). In one, the host validated and `revoke` needed no reason. |
| A new `--population` with an unread copy, after a good update of its date | It is refused. |
| Each of the 23 imports sent again | All are routine. |
| A healthy host imported again on the day of its registration, with other users, a newer state, or a state on one side only | No reason is needed. |
| An address in brackets, in the row or in the log | [It hid the resolver](bugs/address-in-brackets-lost-its-signals.md), and is fixed. |
| A prefix with a host's bits | Alone it gets its signals. [Beside another row of that prefix it took them](bugs/signal-went-to-one-of-two-rows.md), which is fixed. |
| The healthy record of two years with daily imports, at 74faeb5c | Not finished: it was stopped on day 258 of 732, after 23 minutes on a crowded machine. Until then every amendment was routine, none was a turn, and every phase was a `go`. |

## A fourth try

Somebody else then tried the three fixes of the third try on the real program. Two of them broke, and both are open.

| Fix | Inputs | Result |
|---|---|---|
| [A copy without its state](bugs/stateless-copy-displaced-a-registered-one.md) | All 289 pairs of 17 imports of BIND, Knot Resolver and PowerDNS of one date, the first registered | Held. In 80 the host did better than after two updates, and none of those was routine. |
| | Each import sent again, and 4 healthy pairs with a state on one side only | All are routine, and those 4 need no reason. |
| [Brackets](bugs/address-in-brackets-lost-its-signals.md) and [two rows](bugs/signal-went-to-one-of-two-rows.md) | 26 sets of ids with a signal that lacks K2, each saved by `observe` and imported | In 19, both ways needed a reason, or the import was refused. In 2, the import missed the large row. In 1, the signal named the small row's prefix, and rightly went there. The other 4 have spellings that count as other ids. |
| | 15 of them with a healthy signal, both ways | None needs a reason. In 4 the import fits two rows, and is refused as intended. |
| | 21 records of 2c2f673d with such ids | All open. 15 take `--new-model` with the same verdicts, and then an update. **6 take neither.** |

**An earlier record cannot be carried over if an update added a second spelling.** With 2c2f673d, register `2001:db8::1`, and add `[2001:db8::1]` with `amend --update`. This release's `amend --new-model` then exits 2: `the run's population: "[2001:db8::1]" is new, but the run has "2001:db8::1"`. So does `--update`, and `step` and `verdicts` ask for the new model. Neither `--population` nor `--retract` helps. Reports, the journal and backups still work.

- The same happens with two spellings of an IPv6 prefix, and if that release only imported a signal of `2001:db8::1` for a row in brackets.
- These records were carried over before the fix for brackets. A host name beside its `xn--` form was already refused in this way.
- The message is that of `checkSpellings`, which thus also judges rows that the run already has.
- The way out is to give the run, with 2c2f673d, a `--population` that has both rows or only the first. It then takes `--new-model`, and the next irreversible step needs a reason.

**A signal with exactly the id of one spelling misses the other.** Register `other` with 1,000 users, `2001:db8::1` with 1 and `[2001:db8::1]` with 500, all with K1 and K2. Import the signal `2027-05-05 2001:db8::1 18545`, which lacks K2. It is not refused, only the small row hears of it, and `revoke` needs no reason. `matchSignals` looks for two rows only if no row has the signal's exact id. The same log saved by `observe` does need a reason. One update may also add both spellings. 2c2f673d behaves alike, with upper and lower case too.

Also seen:

- `[2001:db8::]/64`, `::ffff:192.0.2.0/120` and an address with a port, in the row or in the log, count as other ids. Their signals miss the row, and `revoke` needs no reason.
- A signal that 2c2f673d gave to the smaller of two rows stays there after `--new-model`.
