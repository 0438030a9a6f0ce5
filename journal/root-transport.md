# A root that truncates, and retries that depend on its addresses

## The problem

The model's root filled any buffer, sent no cookies, and had one reply: the key set. Every timeout led BIND and Knot to TCP. Real servers and resolvers contradicted each of these, and each gave a false `go`:

| Real behaviour | The model said |
|---|---|
| NSD, BIND and Knot DNS truncate above 1,232 bytes | A buffer of 4,096 spares a resolver TCP |
| BIND's cookie makes a set of 1,222 bytes 1,253 | It fits |
| With RSA-2048 beside ECDSA, a denial has 1,317 bytes and the key set 1,116 | All validate without TCP |
| BIND never uses TCP after a timeout | BIND escapes a shortage of UDP |

The lab had missed all four, because its root was built on the model's own assumptions: 4,096 bytes, no cookies, only names that exist, and mostly three addresses.

## What the programs do after a timeout

The lab's root lost the fragments of a large key set, with 3 to 13 addresses, for both Debian releases. It also dropped all UDP with 3, 4, 6, 9 and 13 addresses, and all TCP with 3 and 13. Each cell is from one trial of four days for each release and number, with a TTL of six hours.

| Program | After a UDP timeout | With lost fragments | Gap between TCP tries |
|---|---|---|---|
| Unbound | Offers 1,472 bytes at once | Validates with any number of addresses, but fails with an MTU of 1,280 and a set of 1,425 bytes | 3 s |
| BIND | Asks the next address 0.8 s later. Offers 512 bytes once, on about its 5th try with 3 addresses and its 11th with 6. Gives up after 13. | Validates with up to 6. With 7 its first fetch fails, and from 8 on it fails for hours. | 1.2 s in 9.20; one try in 9.18 |
| Knot | Turns to TCP after at most 6 timeouts with 3 addresses, and 8 with 4. With 5 it took up to 24, which is several fetches. | Validates with up to 4. With 12 and 13 it failed twice in a row. | One try |
| PowerDNS | Asks each address, up to 7 | Fails | 1.2 s |
| dnsmasq 2.90 | Offers 1,232 bytes when its client asks again | Validates | One try |

The first guess was that `shrinks_on_timeout` always ends fragmentation. It does so only where the MTU is 1,500, hence `shrinks_to`.

A second wrong guess was that Knot is safe up to 11 addresses, since the lab's verdicts said so. But the lab forgives a first error if a second query succeeds. The root's log showed the runs of more than 8 timeouts.

## Options

**Play each program's choice of addresses.** That needs a round-trip estimate and a count of timeouts for each address in the resolver's state, which would defeat the sharing of states between resolvers. It was not built. One setting, `fallback_addresses`, gives the measured threshold, and beyond it the model takes the worst case.

**Raise `tries` to the 40 that Unbound sends in ten seconds.** `tries` also sets the chance that `loss` takes a whole fetch, the lasting flood of a failing resolver, and the TCP attempts. The flood would have been 160 queries a minute, where a real Unbound falls to 3, and the table shows that TCP retries are slow. So `queries_per_try` weighs only UDP queries that are dropped, and only until the resolver first fails.

**Make the denial a property of each key set.** Then a resolver would meet it at its next fetch, up to a TTL late, and a key that signs before it is published would change no key set at all. Instead the zone's data has eras of its own, which reach each site by its propagation and freezes. The same eras serve for unsupported algorithms and for `needs_every_algorithm`. Ordinary ZSK rolls begin no era, so most plans have one and pay nothing.

**28 bytes for a cookie.** That is the option's size, but BIND 9.18 also packs a key set in 1 to 4 bytes more than NSD. The model takes 32.

## Checks

A real Unbound with `harden-algo-downgrade` (1.17 and 1.22) was given an ECDSA key-signing key on day 10, and an ECDSA zone-signing key only on day 60. It failed from day 40.5, when it accepted the key, to day 60. The model's rule gives the same.

`internal/lab/transport_test.go` holds the other situations, for the model and the real programs alike.
