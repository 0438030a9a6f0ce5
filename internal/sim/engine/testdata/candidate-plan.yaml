start: 2030-01-01
end: 25200s
zone:
  dnskey_ttl: 3600s
  signature_validity: 1814400s
  resign_every: 907200s
  zsk: {algorithm: RSASHA256, bits: 2048}
keys: {K1: {algorithm: RSASHA256, bits: 4096}, K2: {algorithm: RSASHA256}, K3: {algorithm: RSASHA256}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -100d}}
sites:
  - {name: a, share: 100%, udp_per_second: 129, tcp_per_second: 110, changes: [{at: 16220s, udp_per_second: 131, tcp_per_second: 38}]}
steps:
  - {id: s1, at: 3886s, sign: [K2]}
  - {id: s2, at: 6351s, dnskey_ttl: 300s}
  - {id: s3, at: 13701s, dnskey_ttl: 3600s}
  - {id: s4, at: 18119s, revoke: [K1], publish: [K3]}
  - {id: tail, at: 25140s}
limits: {users_failing: 1%, after: 1h, for: 10m, except: [fragments-lost, packet-loss]}
