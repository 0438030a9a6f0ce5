# This is "doubtful" at about an eighth of its size, so that a play takes seconds and faults meet its start and its end.
name: played
start: 2030-01-01
end: 10h
zone: {dnskey_ttl: 1h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1, K2], sign: [K1], published_since: {K2: -100d}}
sites: [{name: a, udp_per_second: 25}]
steps:
  - {id: storm, at: 1h}
  - {id: calm, at: 5h}
  - {id: switch, at: 7h, sign: [K2]}
  - {id: revoke, at: 8h, revoke: [K1]}
limits: {users_failing: 2%, for: 30m, peak: 100%}
