# A two-year rollover on the calendar of the 2017-2019 public root rollover.
name: halvard
start: 2027-04-01
end: 2029-04-01

zone:
  dnskey_ttl: 48h
  signature_validity: 21d
  resign_every: 10d
  zsk: {algorithm: RSASHA256, bits: 2048, first_roll: 91d, roll_every: 91d, overlap: 10d}

keys:
  K1: {algorithm: RSASHA256, bits: 2048}
  K2: {algorithm: RSASHA256, bits: 2048}

initial: {publish: [K1], sign: [K1]}

sites:
  - {name: north, share: 34%, max_reply: 4096, cookies: false, udp_per_second: 150000, tcp_per_second: 6000, propagation: 1m}
  - {name: south, share: 24%, max_reply: 4096, cookies: false, udp_per_second: 100000, tcp_per_second: 4000, propagation: 2m}
  - {name: east, share: 19%, max_reply: 4096, cookies: false, udp_per_second: 80000, tcp_per_second: 2500, propagation: 5m}
  - {name: west, share: 15%, max_reply: 4096, cookies: false, udp_per_second: 50000, tcp_per_second: 1200, propagation: 5m}
  - {name: islands, share: 8%, max_reply: 4096, cookies: false, udp_per_second: 20000, tcp_per_second: 300, propagation: 20m}

steps:
  - {id: publish, at: 2027-07-12, publish: [K2]}
  - {id: switch, at: 2028-07-11T16:00:00Z, sign: [K2]}
  - {id: review, at: 2028-07-14T16:00:00Z}
  - {id: revoke, at: 2028-10-10T14:00:00Z, revoke: [K1]}
  - {id: remove, at: 2028-12-18, remove: [K1]}
  - {id: destroy, at: 2029-02-15, destroy: [K1]}

# Three days after each step, at most one user in 200 may still be failing.
limits: {users_failing: 0.5%, after: 72h}
