name: every-cause
start: 2027-01-01
end: 170d
zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, rolls: [{from: 19d12h, at: 20d, until: 30d}, 95d]}
  faults: [{from: 35d, for: 3h, kind: bad-signatures}, {from: 141d, for: 21d, kind: signer-stopped}]
keys: {K1: {algorithm: RSASHA256}, K2: {algorithm: RSASHA256}, K3: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites:
  - {name: north, share: 60%, max_reply: 4096, changes: [{at: 70d, udp_per_second: 40}]}
  - {name: south, share: 40%, max_reply: 4096, propagation: 1h, frozen: [{from: 12d, for: 4d}]}
  - {name: down, share: 0%, outages: [{from: 5d, for: 3d}]}
  - {name: tiny, share: 0%, udp_per_second: 1}
steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: faulty, at: 33d}
  - {id: switch, at: 50d, sign: [K2]}
  - {id: revoke, at: 90d, revoke: [K1]}
  - {id: hasten, at: 120d, remove: [K1], publish: [K3]}
  - {id: again, at: 130d, sign: [K3]}
  - {id: stopped, at: 150d}
limits: {users_failing: 30%, after: 48h, peak: 60%, except: [offline, root-outage]}
