name: "every field: <b>null</b>, #1"
start: 2027-01-01T06:00:00Z
end: 400d
zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  inception_offset: 0s
  max_ttl: 6d
  faults: [{from: 300d, for: 15d, kind: signer-stopped}, {from: 350d, for: 3h, kind: bad-signatures},
    {from: 360d, for: 2h, kind: bad-data-signatures}]
  zsk:
    - {algorithm: RSASHA256, bits: 1024, until: 100d, overlap: 7d, rolls: [20d, {at: 60d, from: 49d, until: 70d}]}
    - {algorithm: 8, bits: 2048, from: 100d, first_roll: 150d, roll_every: 91d}
    - {algorithm: 13, from: 370d, published_from: 372d, published_until: 390d, until: 392d, signs_key_set: true}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {file: two.keys, tag: 3613}
  K3: {dnskey: 257 3 15 zPnZ/QwEe7S8C5SPz2OfS5RR40ATk2/rYnE9xHIEijs=}
  "null": {ds: 12345 8 1 2BB183AF5F22588179A53B0A98631FAD1A292118, bits: 3072}
initial: {publish: [K2, K1], sign: [K1], published_since: {K2: -60d}}
sites:
  - {name: a, share: 50%, udp_per_second: 100, tcp_per_second: 0, propagation: 1m, max_reply: 1400, cookies: false}
  - {name: b, outages: [{from: 5d, for: 2d}, {from: 7d, for: 1h, transport: tcp}]}
  - {name: c, frozen: [{from: 20d, for: 3d}], changes: [{at: 9d, udp_per_second: 5}, {at: 10d, tcp_per_second: 0}]}
steps:
  - {id: shorten, at: 0s, dnskey_ttl: 1h}
  - {id: switch, at: 2027-03-01, sign: [K2], publish: [K3]}
  - {id: "2027", at: 90d}
  - {id: revoke, at: 120d, revoke: [K1]}
  - {id: remove, at: 200d, remove: [K1], destroy: [K1]}
limits: {users_failing: 0.5%, after: 1d}
