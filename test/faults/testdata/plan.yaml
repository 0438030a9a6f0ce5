name: faults
start: 2027-01-01
end: 200d
zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048}
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}
initial: {publish: [K1], sign: [K1]}
sites:
  - {name: north, share: 70%}
  - {name: south, share: 30%, tcp_per_second: 20, propagation: 5m}
steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: switch, at: 50d, sign: [K2]}
  - {id: revoke, at: 90d, revoke: [K1]}
  - {id: remove, at: 130d, remove: [K1]}
  - {id: destroy, at: 170d, destroy: [K1]}
