# K2 signs 35 days after it is published. That meets RFC 7583's 32 days, and leaves no slack.
name: tight-hold-down
start: 2027-01-01
end: 75d

zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048}

keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}

initial: {publish: [K1], sign: [K1]}

steps:
  - {id: publish, at: 10d, publish: [K2]}
  - {id: switch, at: 45d, sign: [K2]}
