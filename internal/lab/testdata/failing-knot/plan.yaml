# The set of day 10 expires on day 31. The signer resumes four hours before that.
name: failing-knot
start: 2027-01-01
end: 35d
zone:
  dnskey_ttl: 2d
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048}
  faults: [{from: 15d, for: 15d20h, kind: signer-stopped}]
keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}
initial: {publish: [K1], sign: [K1]}
steps:
  - {id: publish, at: 1d, publish: [K2]}
  - {id: switch, at: 5d, sign: [K2]}
