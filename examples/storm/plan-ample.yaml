# The storm plan, with enough TCP capacity for the whole fleet.
name: storm-ample
start: 2027-01-01
end: 40d

zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048}

keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}
  K3: {algorithm: RSASHA256, bits: 2048}

initial: {publish: [K1, K2], sign: [K2], published_since: {K1: -1000d}}

sites:
  - {name: north, share: 50%, max_reply: 4096, cookies: false, udp_per_second: 150000, tcp_per_second: 100000}
  - {name: south, share: 30%, max_reply: 4096, cookies: false, udp_per_second: 100000, tcp_per_second: 100000}
  - {name: islands, share: 20%, max_reply: 4096, cookies: false, udp_per_second: 60000, tcp_per_second: 100000}

steps:
  - {id: revoke, at: 10d, publish: [K3], revoke: [K1]}
  - {id: review, at: 12d}
  - {id: remove, at: 14d, remove: [K1]}
