# The model failed five kinds of resolver that work

**Found by:** the review of d138f83 (`unbound-91` and `bind-221` of seed 90127), and the developer, while widening the lab.

**How it showed, and why.** The first two were drawn again with the generator of cfe0def.

| Scenario | The real program | Rule |
|---|---|---|
| `unbound-91`, `unbound-329` | An Unbound on a read-only disk runs until a set verifies or revokes its anchor, since it writes nothing before. The model had it down, and so failed clients that disable checking. | `writes_once_verified` |
| `bind-221` | A BIND that has no trusted key forgets a revoked one only while another is pending. With none left, its next start reads its configuration, so it stays bogus, or a package rescues it. The model had it stop validating, which is also too kind to its clients. | `Store.Empty` |
| `powerdns-10` of seed 802 | PowerDNS 5.2 behind a cache recovers as soon as a clock that was far ahead is set. It does not if it asks the root, nor does 4.8. | `forwarder_retries_expired` |
| `knot-7` of seed 1 | A Knot 5.7 that does not validate forwards with the CD bit, so its clients work below a cache that is stuck. | `sets_cd_when_off` |
| `knot-20` of seed 803 | Clients of a systemd-resolved 257 that cannot validate get the set all the same. | They stay `unknown`. |

**Tests.** The known situations in `internal/lab`, and `read-only-and-never-verified`, `knot-without-validation` and `what-a-cache-can-carry` in `test/scenarios`.

**What was guessed wrong.** The first rule had every BIND forget a revoked key after 30 days. One with no other key in its state did not, on either release.

**Cost.** Three settings.

## Rows that are no bug

| Scenario | Result |
|---|---|
| `powerdns-260` | Reproduced. One site's set is too large for it, and the other's is not. The model takes the worse and the program was lucky. |
| `knot-11` of seed 91501 | Reproduced with d138f83: the Knot was stranded. The model now says `unknown` from the outage on. |
| `resolved-324` | The model now fails it, and the real one was lucky. |
