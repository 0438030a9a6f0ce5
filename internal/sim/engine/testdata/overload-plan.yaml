name: overload
start: 2027-01-01
end: 6d
zone: {dnskey_ttl: 6h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: RSASHA256}}
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}, K3: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -100d}}
sites:
  - {name: north, share: 60%, udp_per_second: 300, tcp_per_second: 6, outages: [{from: 1d2h, for: 1h}]}
  - {name: south, share: 40%, udp_per_second: 200, tcp_per_second: 4, propagation: 1m}
  - {name: island, share: 0%, udp_per_second: 100, changes: [{at: 5d, udp_per_second: 1}]}
steps:
  - {id: outage, at: 1d}
  - {id: lower, at: 1d12h, dnskey_ttl: 5m}
  - {id: switch, at: 2d, sign: [K2]}
  - {id: raise, at: 2d6h, dnskey_ttl: 6h}
  - {id: revoke, at: 3d, revoke: [K1], publish: [K3]}
  - {id: starved, at: 5d}
limits: {users_failing: 1%, after: 1h, for: 2m, except: [root-outage]}
