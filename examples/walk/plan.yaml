# K2 was published ten days before this plan starts. When can it take over?
name: walk
start: 2027-04-01
end: 2027-12-01

zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048}

keys:
  K1: {file: K1.key}
  K2: {file: K2.key}

initial: {publish: [K1, K2], sign: [K1], published_since: {K2: 2027-03-22}}

steps:
  - {id: switch, at: 2027-05-10T16:00:00Z, sign: [K2]}
  - {id: revoke, at: 2027-08-09T16:00:00Z, revoke: [K1]}
  - {id: remove, at: 2027-10-11T16:00:00Z, remove: [K1]}

limits: {users_failing: 1%, after: 72h}
