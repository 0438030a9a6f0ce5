# The site answers a tenth of a fleet in a second. Several plays of that do not fit a small worker together.
name: crowded
start: 2027-01-01
end: 3d
zone: {dnskey_ttl: 48h, signature_validity: 21d, resign_every: 10d, zsk: {algorithm: ED25519}}
keys: {K1: {algorithm: ED25519}, K2: {algorithm: ED25519}}
initial: {publish: [K1], sign: [K1]}
sites: [{name: north, udp_per_second: 10000}]
steps:
  - {id: publish, at: 1d, publish: [K2]}
