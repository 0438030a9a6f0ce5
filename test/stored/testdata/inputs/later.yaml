name: stored
start: 2027-01-01
end: 150d
zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048, roll_every: 90d}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}
initial: {publish: [K1], sign: [K1]}
sites:
  - {name: north, share: 60%, udp_per_second: 1000, tcp_per_second: 100, propagation: 10m}
  - {name: south, outages: [{from: 20d, for: 1h, transport: tcp}]}
steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: switch, at: 75d, sign: [K2]}
  - {id: revoke, at: 100d, revoke: [K1]}
limits: {users_failing: 1%, after: 72h}
