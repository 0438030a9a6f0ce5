# Trying the very last fixes

Somebody who had written none of them tried these on the real program, with wider generators and fresh seeds. None of the fixes broke. But a false `validates` turned up beside one, and **it is not fixed**.

| Fix | Inputs | What held |
|---|---|---|
| [The home's hour](bugs/the-home-set-the-hour.md), [an expiring copy](bugs/an-expiring-copy-hid-a-larger-set.md), [a lenient cache](bugs/a-lenient-caches-home-decided.md) | 135 plans, each with two homes and a seed of its own. New were sets that grow and shrink, second freezes, later faults and a second slow site. | Nobody validates with one home and fails with the other. In the 21 healthy plans every validator validates. |
| [A helper's restart](bugs/later-look-hid-a-helpers-restart-of-a-hold-down.md) | 141 plans, with a later observation and without | Nobody who fails, and ends with the observed keys, validates once observed. Four plans led to the bug below. |
| [An exact peak](bugs/a-samples-peak-was-marked-exact.md) | 37 herds among up to 200,000 resolvers, with `--play-all` and without | No exact peak is below the herd's size, and the two runs agree. |
| [A forwarder without a key](bugs/a-forwarder-lacked-a-key-anyway.md) | 8 plays that were cut short, each with 24 chains of caches | No verdict or decision contradicts `--play-all`. |
| [A thin margin](bugs/a-thin-margin-outran-the-search-for-luck.md) | Eight seeds each: 88 inputs with signatures that end early, 53 with a site without capacity, 53 that revoke or remove the only signer, 99 with a repair before the start, and 32 healthy ones | No phase has both a `go` and a `no-go`. The healthy ones are always a `go`. |

## A later observation hides that an Unbound lost its last anchor

```yaml
start: 2027-01-01
end: 120d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {A: {algorithm: RSASHA256}, B: {algorithm: RSASHA256}}
initial: {publish: [A], sign: [A]}
limits: {users_failing: 1%}
steps:
  - {id: publish, at: 1d, publish: [B]}
  - {id: switch, at: 5d, sign: [B]}
  - {id: revoke, at: 9d, revoke: [A]}
  - {id: later, at: 60d}
```

```yaml
groups: [{name: g, count: 1, software: unbound, repair_after: 100d}]
```

A is revoked while B is pending, so the resolver is left without an anchor. It fails until its owner gives it B, 45 days into `later`, which is a `no-go`.

Add `observed_at: 115d, learned: [B]`, which is true of that life. Now B's hold-down ends on time, the resolver validates throughout `later`, and that phase is a `go`. The run is still `undecided`, by `switch` and `revoke`. BIND, Knot and `rfc5011` are rightly `unknown` in `later`.

It needs no helper. A site that is 38 days slow does it to a plan with a whole hold-down too. 2c2f673d gives the same `go` for that plan and for a hasty one. There is no test yet.

## Two changes to tests

- **9720917f is sound.** It turns three `validates` into `unknown`, for the phase of the expiry only, and no failure is excused. Two of those doubts are needless, which the scenarios and the leads say.
- **bcd62b67 hides no wrong answer, but steps around a cost of its fix.** `bind-stays-on-udp` still tells BIND from the other programs at 75 days. At its former 30 days, its Unbound and Knot are now `unknown`, and no scenario records that.

## Not reached

- All 99 inputs with a repair were a `go` on every seed, so they did not get to the luck that the fix is about.
- Plans under two homes had one seed each.
- A peak was not compared with the plain scheduler, and the three other peaks of that fix were not tried.
- One input with early signatures is a `go` on some of 70 seeds and `undecided` on most. None gave a `no-go`.
